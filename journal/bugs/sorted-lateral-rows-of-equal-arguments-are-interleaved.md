# Sorted LATERAL rows of equal arguments are interleaved

**How it showed.** If two left rows gave a sorted LATERAL subquery equal arguments, their rows came as 3,3,2,2,1,1 for PostgreSQL's 3,2,1,3,2,1.

**Cause.** The keys were the arguments and then the subquery's own, and nothing told such left rows apart.

**Fix.** The left rows are numbered within each value of the arguments, which needs no single site. The sides of a product are numbered apart, so that a WHERE can still join them.

**Cost.** One more window, if something reads the order.

**Test.** `regressions/sorted-lateral-rows-of-equal-arguments-are-interleaved.sql`, `scripts/order_of_joins_and_windows.sql`.
