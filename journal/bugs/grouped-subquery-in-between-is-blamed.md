# A grouped subquery in BETWEEN was blamed

**How it showed:** 42803 for `SELECT (subquery) BETWEEN ... GROUP BY (subquery)`.

**Cause:** An operand of BETWEEN may be a row, and a subquery that was bound as one was not compared with the grouping keys.

**Fix:** One of a single column is.

**Test:** `repeated_subqueries.sql`.

**Cost:** None.
