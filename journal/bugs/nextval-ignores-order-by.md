# Nextval ignores order by

**How it showed.** A serial column, and `nextval` over a sorted subquery, numbered rows in another order than ORDER BY.

**Cause.** Each segment drew for its own rows, and `nextval` in a select list was computed before the sort.

**Fix.** It is now computed after the sort, on one segment, which a large sorted INSERT must therefore pass through. The planner now gives a written order to each node that reads it; see [written orders](../written-order.md), which has the costs. No format changed.

**Test.** `bugs/regressions/nextval-ignores-order-by.sql`, and `scripts/written_order.sql`.
