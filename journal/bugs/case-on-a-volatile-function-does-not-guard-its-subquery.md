# A CASE on a volatile function did not guard its subquery

**How it showed:** 21000 from a subquery in a branch that no row takes, when the branch's condition called a volatile function. COALESCE, AND and OR did the same.

**Cause:** A guard repeats the condition, and a volatile one may not be repeated.

**Fix:** The binder computes such a condition into a column first, as it did for a subquery that has an effect. In an outer join's condition the subquery comes after that column.

**Test:** The reproduction, and `volatile_conditions.sql`.

**Cost:** The subquery is then exact if it can fail.
