# A subquery in a left join's condition was evaluated twice

**How it showed:** The result had rows for which the join's condition was false.

**Cause:** An exact plan copied the subquery into the condition, though two runs could differ.

**Fix:** If two versions of such a subquery outlive pruning, it is computed once, beneath the join.

**Test:** The reproduction.

**Cost:** It is then computed for left rows that have no partner too.
