# Cascades that meet in one column

**Problem.** An action is one UPDATE that finds its rows by value. Where foreign keys share a column, the first cascade writes values that the second takes for old keys,
and a row silently gets another parent. Five fixes grew a *trail* of 292 lines, which recorded who had renumbered each row, and found the row again by its values.
Each independent test found another hole. The last was two rows that a cascade had made equal, which no record by value can tell apart.

| Option | Outcome |
| --- | --- |
| Find rows by identity | Not built. An UPDATE gives a row a new address, and the cascades come at different depths, so each write would have to map old addresses to new ones, on every copy of a replicated table. |
| Refuse whenever two cascades reach one table | Not built. It refuses `UPDATE tenant SET id = 50 WHERE id = 2` in an ordinary multi-tenant schema. |
| Compare only the parents' old and new keys | Not built. It needs no record, but refuses for rows that do not exist, and does not see SET DEFAULT. |
| Record what an action does to the other foreign keys' columns, and refuse if that could mislead them | Chosen. It takes 80 lines, and reuses transition tables. |

Before an action runs, two joins of transition tables look for a row that another action has *moved onto* one of its old keys, or *moved off* one to anything but that key's new value.
If there is none, finding by value and by identity give the same rows. No table is read, and no row needs to be recognised.

**Cost.** A shift or swap of tenants' numbers is refused, though the trail got most of those right. So is a key that changes in two writes, if a row has had the first from elsewhere.
An action writes one scratch row for each changed row and each overlapping foreign key, where the trail wrote one. That was not timed.
