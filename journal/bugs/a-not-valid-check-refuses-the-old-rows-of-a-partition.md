# A NOT VALID check refused the old rows of a partition

- **Seen:** By an independent review. A partition with rows that break its table's NOT VALID check could be detached, but ATTACH then gave 23514.
  So did ALTER COLUMN TYPE with USING, if a partition had declared the same check. PostgreSQL accepts both.
- **Cause:** ATTACH and EXCHANGE took every inherited check for a valid one. And a partition's valid [copy](catalogs-forget-the-comment-on-an-inherited-check.md) of the check was held against the new values.
- **Fix:** A table that has the check is not searched, unless its own is NOT VALID and the parent's is valid. A copy becomes NOT VALID, like its original, when a column that it reads is computed anew.
- **Test:** `regressions/a-not-valid-check-refuses-the-old-rows-of-a-partition.sql`.
- **Cost:** None. A table that lacks the check is still searched, as the manual says.
