# First rows of a sorted view change beside a subquery or a total

**How it showed.** The first rows of a sorted view changed beside a subquery or `count(*) OVER ()`.

**Cause.** Each becomes a join, and a sort beneath a join was dropped.

**Fix.** The planner now gives a written order to each node that reads it; see [written orders](../written-order.md), which has the costs. No format changed.

**Test.** `bugs/regressions/first-rows-of-a-sorted-view-change-beside-a-subquery-or-a-total.sql`, and `scripts/written_order.sql`.
