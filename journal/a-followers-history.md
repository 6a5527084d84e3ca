# A follower's history

A follower makes one commit of many of the first site's, and its history is made of its own commits. Tests of recovery showed what that lost:
UNDROP gave a table without its last rows, or an older table of the name, and a purge never arrived.

## Drops

| Option | Outcome |
| --- | --- |
| Refuse the UNDROP of a table that changed in the catch-up that dropped it | The archive has the rows, and a table that is fed is the one most often missed. |
| Fetch the doomed table's files in a commit of their own | That shows a snapshot which the first site never had. |
| One commit for each of the first site's | A follower could not keep up with small writes. |
| **End a catch-up before each commit that drops a table** | Chosen. Manifests already give each change its commit. On one loaded machine, a follower of a folder was through 200 drops 3.7 s after the first site, which took 16 s to make them. |

The next catch-up reads the same record's manifests from their start, and passes over what the follower has. A lower bound on commits was the first plan,
but `restore --table` adds files before the commit that gives them to a table, and those would have been lost.

A catch-up also ends before its DDL passes 4 MiB, so that only a single transaction of over 8 MiB replaces the whole catalog. A restored table no longer makes the follower
skip to the archive's end, and after a gap it goes on from the first base, and not from the latest. Each of these hid drops that the archive had.

## Frequent drops

Ending before every drop was too slow: at 55 drops a second the lag reached 42 s in 90 s, and a promotion was refused.

| Option | Outcome |
| --- | --- |
| Merge whenever the follower is behind, or is being promoted | After any outage, or just after a mistaken DROP, the one table that is wanted would be barred. |
| Judge by the lag | It compares the clocks of two sites. |
| Purge the merged tables | They could not be cloned as of an earlier moment either. |
| **Merge after five seconds of catching up, and only in a record with over ten such commits left** | Chosen. The catch-up's own commit bars UNDROP of those tables, and of earlier ones of their names. |

## Gaps

A table that was dropped during a gap is refused, since its last rows are nowhere. The question is which *earlier* drops still count as the last of their names.

| Option | Outcome |
| --- | --- |
| None, if the catalog was replaced | It refuses too much, and misses a table that came and went within the gap, which leaves the catalog as it was. |
| Look for ids that were used up | It misses a table that was undropped, changed and dropped again. |
| **The record lists the first site's drops** | Chosen. If the list may be incomplete, or the archive is of version 4, every earlier drop is refused. |

## Purges

A purge has a serial number, since its commit does not say which record first saw it, and making it twice would remove later moments.
It is made by the catch-up's own commit record. Made before, it would spare the old values; made after, a crash could leave a later grant without it.

A `keep_history` that is lowered and raised again may never show in a record. So raising it notes the floor, with a serial number, and a follower that has not passed that
commit gives up all earlier history. Following the floor itself would also pass on what the first site sheds for lack of room.

Not followed: history that the first site gives up for lack of room, what a briefly lower `keep_history` erased if it spared the commit before the follower's, and a purge that the first site
has itself forgotten by the end of a gap.

## What a follower cannot undrop or purge

- After a promotion, UNDROP gives a table as the first cluster last had it.
- A table that was dropped during a gap in the archive cannot be undropped, nor can an earlier one of its name.
  A superuser can clone either as of a moment before.
- The same goes for a burst of drops, which the follower applies together in order to keep up.
  It does so after five seconds of catching up, if over ten commits that drop tables remain in one record.
- A purge also removes the table's past that the first cluster has shed, or lost in a rollback.
- If a purged table was made and dropped within a gap, the follower does not know its name, and purges every table that was dropped during that gap.
- To purge a dropped table that the first cluster has forgotten, have its owner create one of that name there, and purge that.
