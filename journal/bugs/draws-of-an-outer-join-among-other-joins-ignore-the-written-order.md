# The draws of an outer join among other joins ignored the written order

**How it showed:** In a correlated subquery, `nextval` in a left join's condition was not called for the outer rows in their order. Another join lay between that one and the WHERE, or its right side drew too.

**Cause:** A join takes its rows in no order. It [became a LATERAL item](draws-of-a-correlated-subquery-ignore-the-written-order.md) only if the correlated filter was right above it, since no filter can sink beneath one later.

**Fix:** `conditions_before_calls.rs` first carries every condition to the sides of such a join, which then always becomes a LATERAL item. A right side that is volatile is stored, once for each outer row.

**Test:** The reproduction, and `calls_in_left_joins.sql`.

**Tried first:** Making it one without moving the conditions. It drew for every pair of an outer and an inner row.

**Cost:** A domain for each such join.
