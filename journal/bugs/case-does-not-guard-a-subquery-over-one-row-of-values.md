# CASE did not guard a subquery over one row of VALUES

**How it showed:** A subquery in a branch that no row took failed with 21000.

**Cause:** Folding the row's constants remade a column above the subquery's join, where the guard could not test it.

**Fix:** A column that a projection only passes on is left alone.

**Test:** The reproduction.

**Cost:** Nothing.
