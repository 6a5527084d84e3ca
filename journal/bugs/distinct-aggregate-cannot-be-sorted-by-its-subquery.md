# An aggregate with DISTINCT could not be sorted by its subquery

**How it showed:** 42P10 for `array_agg(DISTINCT (subquery) ORDER BY (subquery))`.

**Cause:** Each copy of a subquery is bound to a column of its own, so the key was not among the arguments.

**Fix:** A key that is written as an argument is gets that argument's value. A view stores both alike.

**Test:** `repeated_subqueries.sql`.

**Cost:** None.
