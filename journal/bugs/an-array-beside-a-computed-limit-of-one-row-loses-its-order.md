# An array beside a computed limit of one row lost its order

- **Seen:** By the fuzzer, with seed 93020058. An aggregate over `(... LIMIT 1) s LIMIT (SELECT ...)` and `unnest` took the array's elements in another order.
- **Cause:** A limit whose count is computed adds a row and drops it again, so its result no longer counted as one row.
- **Fix:** `RowOrders` sees through that added row, as it does through [a WITH query](an-array-beside-a-with-query-of-one-row-loses-its-order.md).
- **Test:** `regressions/an-array-beside-a-computed-limit-of-one-row-loses-its-order.sql`.
- **Cost:** An aggregate that collects such rows sorts them.
- **Failed:** Knowing the added row by the union's shape alone. An independent review found a user's UNION ALL of a window's one row and a VALUES row, whose two arrays were then interleaved. The row must now be all NULLs.
  A user's row of NULLs still passes for it, so an array that COALESCE supplies there can be interleaved with the other. No ORDER BY is written in that query.
