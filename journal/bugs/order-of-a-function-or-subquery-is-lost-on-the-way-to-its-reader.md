# Order of a function or subquery is lost on the way to its reader

**How it showed.** The ORDER BY of a function, a WITH query or a subquery was lost before the LIMIT, aggregate or DISTINCT ON that read it.

**Cause.** Three searches for a sort each stopped at different nodes, and a sort beneath a join was dropped.

**Fix.** The planner now gives a written order to each node that reads it; see [written orders](../written-order.md), which has the costs. No format changed.

**Test.** `bugs/regressions/order-of-a-function-or-subquery-is-lost-on-the-way-to-its-reader.sql`, and `scripts/written_order.sql`.
