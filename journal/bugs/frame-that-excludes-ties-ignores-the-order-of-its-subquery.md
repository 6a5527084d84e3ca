# A frame that excludes ties ignores the order of its subquery

**How it shows.** With EXCLUDE GROUP or EXCLUDE TIES, `first_value` and its kin take peers in any order, though the window reads a sorted subquery.

**Cause.** Ties are broken by more sort keys, which would change the rows that such a frame excludes.

**Fix.** The plan's `Window` has `tie_breakers`, which order peers and leave them peers.

**Cost.** It is a new field of the plan (`Window`, 3, since version 3), set only for such frames. A segment of an earlier build skips it, and takes such peers in any order.

**Test.** `bugs/regressions/frame-that-excludes-ties-ignores-the-order-of-its-subquery.sql`, and `scripts/written_order.sql`.
