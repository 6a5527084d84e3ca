# ROW_COUNT missed the query of an expression

- **Found by** an independent test of routines.
- **How it showed.** After `x := id FROM t WHERE false`, ROW_COUNT kept the earlier statement's count.
- **Cause.** Only statements set it. In PostgreSQL so does any expression that needs a query, even `IF EXISTS (...)`.
- **Fix.** An expression with a clause or a subquery sets it.
- **Tests.** `routine_settings_and_counts.sql`.
- **Cost.** None.
- **Still open.** An aggregate or a set-returning call without FROM does not set it.
