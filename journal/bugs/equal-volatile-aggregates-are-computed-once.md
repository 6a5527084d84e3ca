# Equal volatile aggregates were computed once

**How it showed:** Two shuffles of a list were the same shuffle.

**Cause:** The binder merged equal calls, and the executor shared one sort between equal keys.

**Fix:** Volatile calls are not merged, and each volatile key or DISTINCT argument gets a column. ORDER BY finds such an output by its syntax.

**Test:** The reproduction, and `counted_calls.sql`.

**Cost:** A sort for each such aggregate.
