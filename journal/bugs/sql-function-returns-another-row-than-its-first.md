# Sql function returns another row than its first

**How it showed.** A scalar function with its own OFFSET returned another row than its first, in large tables.

**Cause.** The upper of two limits found no sort, and became a `row_number` without keys.

**Fix.** The planner now gives a written order to each node that reads it; see [written orders](../written-order.md), which has the costs. No format changed.

**Test.** `bugs/regressions/sql-function-returns-another-row-than-its-first.sql`, and `scripts/written_order.sql`.
