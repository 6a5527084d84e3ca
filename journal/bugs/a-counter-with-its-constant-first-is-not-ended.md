# A counter with its constant first was not ended

- **Seen:** A recursive UNION whose step is `1 + n` ran for ever under a LIMIT above a join with a table, or under a bound on `row_number`. With `n + 1` it ended.
- **Cause:** `recursion_limits/rounds.rs` knew a counter only by a column that comes first.
- **Fix:** A sum is taken either way round.
- **Test:** `uncounted_recursion.sql`.
- **Cost:** None.
