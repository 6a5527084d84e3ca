# An endless recursion that always rises gave a cursor no row

- **Seen:** FETCH never answered for a UNION with the step `abs(n) + 1` that is joined to sorted rows. 220bd883 answered.
- **Cause:** Only a step of one operator was known to be endless. Any other is [taken to end, and sorted](order-of-a-join-is-lost-after-a-recursive-union.md).
- **Fix:** `always_rises` proves that an integer with a constant seed grows in each round, through sums with constants, `abs`, `greatest`, COALESCE and CASE. No UNION that ends passes it, so none loses its order. [Other steps remain.](a-cursor-gets-no-row-of-some-endless-recursions.md)
- **Test:** `queries/endless-recursion-that-always-rises-gives-a-cursor-no-row.py`, and `order_after_recursion.sql` for steps that only seem to rise.
- **Cost:** None.
- **What failed:** Products were proved too. But `2 * n + 1` overflows before the cursor gets a row, so that gained nothing.
