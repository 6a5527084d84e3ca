# CASE did not guard a negative limit

- **Seen:** `CASE WHEN id > 100 THEN (SELECT id FROM t LIMIT -1) END` failed with 2201W, though no row took the branch. So did OFFSET. PostgreSQL answers.
- **Cause:** The binder checked each count that it knew.
- **Fix:** Within a subquery of an expression, a negative count is left to the running query, as one from a subquery is.
- **Test:** `guarded_negative_counts.sql`.
- **Cost:** None. A count that cannot be computed, such as a bad cast, [is left to it too](case-does-not-guard-the-offset-of-a-frame.md).
