# A table that is never read needed a right

- **Seen:** By an independent review. A table that is named only in an unused WITH query, or in `CREATE TABLE AS ... WITH NO DATA`, gave 42501 to a role that may not read it. An unpopulated materialized view gave 55000 there. PostgreSQL runs both.
- **Cause:** The binder noted a denial when it looked a name up, whatever became of that part of the plan.
- **Fix:** The denial is noted as before, so nothing of that part is computed while it is bound. Then it is set aside with the WITH query, and each reader puts it back. WITH NO DATA forgets it with the plan.
- **Still refused:** The denial stays if that part has asked for a lock, a write or a call that is made before the statement runs, as FOR UPDATE or a PL/pgSQL function of constants does. To forget it there could give a right away.
- **What failed:** At first the denial was forgotten though that part had an aggregate of an outer query's columns, which the outer query computes. An independent review read a table through `setval` in one. Now the denial stays there too.
- **Test:** `regressions/a-table-that-is-never-read-needs-a-right.sql` and `regressions/an-outer-aggregate-in-an-unused-with-query-reads-without-a-right.sql`.
- **Cost:** None.
