# An array beside a WITH query of one row lost its order

- **Seen:** By the fuzzer, with seed 92050068, though not on each run. `string_agg` over `latest, unnest(lines)` was shuffled by a look-up if `latest` was a stored WITH query of one row.
  Seed 92040043 found [a sibling](nested-arrays-lose-their-order-after-a-look-up.md).
- **Cause:** A set keeps its order beside one row, but a scan of a WITH query did not know that it has one row.
- **Fix:** `RowOrders` notes which WITH queries have at most one row, and an array's elements keep their order beside one.
- **Test:** `regressions/an-array-beside-a-with-query-of-one-row-loses-its-order.sql`, which has both seeds' shapes.
- **Cost:** An aggregate that collects such rows sorts them.
- **Failed:** Treating such a query as any other single row. An independent review found that a series of two billion values was then sorted, and that a sorted read of that row lost an order that it had given.
  So `generate_series` beside it still has no order. Nobody wrote one.
