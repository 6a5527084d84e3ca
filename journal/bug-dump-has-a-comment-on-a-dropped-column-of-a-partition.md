# A dump had a comment on a dropped column of a partition

- **Seen:** `racing_ddl.py --seed 90215` failed in round 90227: the dump did not restore. No race was needed, only a comment on a partition's column and a DROP COLUMN on its table.
- **Cause:** Comments are forgotten when their own relation is altered. A partition has its table's columns, and is not altered with it.
- **Fix:** The catalog shows no comment whose subject is gone. That also mends a catalog that holds one already, and all builds still apply a log alike.
- **Test:** `promise/dump-has-a-comment-on-a-dropped-column-of-a-partition.sql`.
- **Cost:** A look-up for each comment that is read. The hidden text stays in the catalog until its partition is altered or dropped.
