# An operand that PostgreSQL repeats was drawn once

**How it showed:** A volatile subquery left of BETWEEN, and `nextval` left of an IN whose items have columns, drew once.

**Cause:** Both comparisons of BETWEEN shared one bound subquery, and IN computed its value into one column.

**Fix:** `repetition_of` (`sql/src/effects.rs`) copies the volatile subqueries and operands that an expression waits for. Each copy is guarded by the comparisons before it.
IN lists its items as PostgreSQL does. A grouping key is not copied.

**Test:** The reproduction, and `calls_in_turn.sql`.

**Cost:** Each copy of a subquery is one more join.
