# `currval` beneath an aggregate was that of the last row

- **Seen:** By an independent review. Over five rows, `sum(nextval('s') - currval('s'))` was -10, and is 0 in PostgreSQL.
- **Cause:** [`currval` beside `nextval` is refused](../sequences.md) in a query of many rows. But only the rows of the result were counted, so an aggregate or a `LIMIT 1` got past that.
- **Fix:** It is refused too (0A000) if both are called for many rows anywhere in the query (`sequence_uses.rs`).
  At first that refused a lookup of one row too, which had worked. So if one select list or grouping makes all the calls, and nothing is correlated or recursive, the running query counts the rows before it draws.
  It counts them all, on one site. Counting only two gave a wrong answer, as a later WHERE could drop both before they were refused.
- **Test:** `scripts/currval_beside_nextval.sql`.
- **Cost:** A query of many rows is also refused if it makes no use of the values. One that is correlated or recursive, or has its calls in WHERE or in several places, is refused even if it would have found just one row.
