# A late fetch shuffled a set above a sorted limit

- **Seen:** The fuzzer's seed 27030023. `SELECT id, generate_series(…) FROM (… ORDER BY x LIMIT 5) s` gave its rows in the order in which they are stored.
- **Cause:** The set's rows come in order without a sort, but no keys describe that order. A [late fetch](../late-materialization.md) above the set took them for unordered, and sorted them by row id.
- **Fix:** No column is fetched above a set whose input has an order.
- **Test:** `sets_over_sorted_limits.sql`.
- **Cost:** Wide columns are carried through such a set.
