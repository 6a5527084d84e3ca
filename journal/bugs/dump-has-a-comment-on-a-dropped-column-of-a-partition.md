# A dump had a comment on a dropped column of a partition

- **Seen:** `racing_ddl.py --seed 90215` failed in round 90227: the dump did not restore. No race was needed, only a comment on a partition's column and a DROP COLUMN on its table.
- **Cause:** Comments are forgotten when their own relation is altered. A partition has its table's columns, and is not altered with it.
- **Fix:** DROP COLUMN takes the partitions' comments off too. And the catalog shows no comment whose subject is gone, which mends one that holds such a comment already. All builds still apply a log alike.
- **What failed:** Hiding alone. An independent review attached the table to another, and the comment came back on the column that got its number. One that an older build or a race has left can still do that.
- **Test:** `regressions/dump-has-a-comment-on-a-dropped-column-of-a-partition.sql`.
- **Cost:** A look-up for each comment that is read. A hidden text stays in the catalog until its partition is altered or dropped.
