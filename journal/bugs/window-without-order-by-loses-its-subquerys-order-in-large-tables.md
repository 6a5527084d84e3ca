# Window without order by loses its subquerys order in large tables

**How it showed.** `row_number() OVER ()` and `lag` over a sorted subquery were shuffled beyond about 250,000 rows.

**Cause.** The window had no sort keys, so cutting or redistributing it lost the order in which its rows came.

**Fix.** The planner now gives a written order to each node that reads it; see [written orders](../written-order.md), which has the costs. No format changed.

**Test.** `bugs/regressions/window-without-order-by-loses-its-subquerys-order-in-large-tables.sql`, and `scripts/written_order.sql`.
