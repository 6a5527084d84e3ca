# A frame that excludes ties ignores the order of its subquery

**How it shows.** With EXCLUDE GROUP or EXCLUDE TIES, `first_value` and its kin take peers in any order, though the window reads a sorted subquery.

**Cause.** Ties are broken by more sort keys, which would change the rows that such a frame excludes.

**Still open.** Other frames are turned into one range of row numbers, but these are up to three ranges. The cure is a list of tie-breaking keys in the plan's `Window`, which changes its format.

**Test.** `bugs/wrong/frame-that-excludes-ties-ignores-the-order-of-its-subquery.sql`.
