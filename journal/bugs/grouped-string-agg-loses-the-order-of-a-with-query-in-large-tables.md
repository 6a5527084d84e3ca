# Grouped string agg loses the order of a with query in large tables

**How it showed.** A grouped `string_agg` over a sorted WITH query was shuffled from 30,000 rows.

**Cause.** The binder looked for the order before the WITH query was inlined.

**Fix.** The planner now gives a written order to each node that reads it; see [written orders](../written-order.md), which has the costs. No format changed.

**Test.** `bugs/regressions/grouped-string-agg-loses-the-order-of-a-with-query-in-large-tables.sql`, and `scripts/written_order.sql`.
