# A new type broke a check that is NOT VALID

- **Seen:** By an independent review. With `CHECK (weight > 0) NOT VALID`, `ALTER weight TYPE text` succeeded. Then every INSERT failed with 42883, and so did restoring a dump.
- **Cause:** A check was bound for the new type only in order to test the rows.
- **Fix:** Such checks, a partition's too, are bound without calling anything, and the ALTER fails as in PostgreSQL.
- **Test:** `regressions/a-new-type-breaks-a-check-that-is-not-valid.sql`.
- **Cost:** None, now that a check [keeps the casts of the old type](a-check-forgets-the-casts-of-its-columns-old-type.md).
