# `currval` beneath an aggregate was that of the last row

- **Seen:** By an independent review. Over five rows, `sum(nextval('s') - currval('s'))` was -10, and is 0 in PostgreSQL.
- **Cause:** [`currval` beside `nextval` is refused](sequences.md) in a query of many rows. But only the rows of the result were counted, so an aggregate or a `LIMIT 1` got past that.
- **Fix:** It is refused too (0A000) if both are called for many rows anywhere in the query (`sequence_uses.rs`).
- **Test:** `scripts/currval_beside_nextval.sql`.
- **Cost:** Such a query is also refused if it would have found just one row, or made no use of the values.
