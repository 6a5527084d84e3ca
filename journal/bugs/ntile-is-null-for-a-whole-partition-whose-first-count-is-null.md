# Ntile is null for a whole partition whose first count is null

**How it showed.** `ntile` was NULL for a whole partition whose first argument was NULL.

**Cause.** The argument was read from the first row alone.

**Fix.** The tiles begin at the first row that has one. A window with an `ntile` that is not of a constant is no longer cut into ranges.

**Test.** `bugs/regressions/ntile-is-null-for-a-whole-partition-whose-first-count-is-null.sql`, and `scripts/rare_arguments.sql`.
