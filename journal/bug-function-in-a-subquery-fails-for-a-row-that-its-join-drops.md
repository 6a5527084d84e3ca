# A function in a subquery fails for a row that its join drops

**How it shows:** 22012 or the like, from a PL/pgSQL function that is VOLATILE by default, in a derived table inside a subquery, when a filter reads its result. It used to be answered.

**Cause:** There a function that only computes counts as not volatile, so the filter sinks to the scan, as it would for a plain division. For the same reason it is not called if nothing reads its result.

**Open.** Believing its VOLATILE made correlated subqueries quadratic. A function with RAISE or ASSERT is believed, unless it helps to choose a replicated table's rows.
