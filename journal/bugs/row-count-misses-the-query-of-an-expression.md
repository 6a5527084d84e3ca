# ROW_COUNT missed the query of an expression

- **Found by** an independent test of routines.
- **How it showed.** After `x := id FROM t WHERE false`, ROW_COUNT kept the earlier statement's count.
- **Cause.** Only statements set it. In PostgreSQL so does any expression that needs a query, even `IF EXISTS (...)`.
- **Fix.** An expression with a clause or a subquery sets it.
- **Tests.** `routine_settings_and_counts.sql`.
- **Cost.** None.
- **Later.** So does an aggregate, a window or a built-in set-returning call without FROM. So does a user's set-returning function, which is found by its name, the search path and the number of arguments. If overloads that differ only in types disagree, and the count would change, reading it gives 0A000. The test is `regressions/row-count-misses-a-users-set.sql`.
