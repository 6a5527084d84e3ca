# A volatile operand was evaluated outside its CASE or FILTER

**How it showed:** Its effects and errors came for rows that did not reach it.

**Cause:** An operand that is used twice is computed into a column, and that had no guard.

**Fix:** Each CASE, COALESCE, AND, OR, FILTER and action of MERGE puts its conditions around the operands of its branches (`sql/src/effects.rs`). A volatile condition becomes a column itself. An ordered comparison of rows no longer evaluates a field twice.

**Test:** The reproduction, and `counted_calls.sql`.

**Cost:** The conditions are evaluated again for each such operand.
