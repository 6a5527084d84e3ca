# Two volatile conditions were refused

**How it showed:** 0A000 for `random()` in a correlated subquery that chooses a replicated table's rows to change, and for a comparison of rows with a volatile field in a FULL JOIN.

**Cause:** Each copy of a replicated table runs the search by itself, and a FULL JOIN had no place to compute a value for each pair of rows.

**Fix:** The search runs once, and each copy finds the chosen rows by their values and their number among rows that are alike (`sql/src/replicated_rows.rs`).
The FULL JOIN numbers and stores both sides, and finds its pairs by an inner join. That answers a subquery about both sides too, so its refusal is gone.

**Test:** The reproduction, and `volatile_conditions.sql`.

**Cost:** Every copy sorts the whole replicated table, and so does the search. Both sides of the FULL JOIN pass through one segment.

`WHERE random() < 0.5` on a replicated table has always been refused, and still is. So is MERGE with such a subquery.
