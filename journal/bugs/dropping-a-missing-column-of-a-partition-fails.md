# Dropping a missing column of a partition failed

- **Seen:** By an independent review. `DROP COLUMN IF EXISTS` of a column that a partition lacks gave 42P16, where PostgreSQL skips it. Without IF EXISTS, and for RENAME, it should be 42703.
- **Cause:** The action was refused before its column was looked up.
- **Fix:** The column is looked up first.
- **Test:** `regressions/dropping-a-missing-column-of-a-partition-fails.sql`.
- **Cost:** None.
