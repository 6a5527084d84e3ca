# A SQL function of a view that groups by a hint is refused

**How it showed.** A function that reads `SELECT id, name, sum(amount) … GROUP BY id` got 0A000 as "a volatile query" when it was called for each row, if the primary key lacked the distribution key.

**Cause.** Such a key is a hint, so the query fails if a group has two names. That failure is a volatile call, to keep the planner from moving it.

**Fix.** The refusal ignores that call, which gives the same outcome for the same arguments. It costs nothing.

**Test.** `bugs/regressions/sql-function-of-a-view-that-groups-by-a-hint-is-refused.sql`.
