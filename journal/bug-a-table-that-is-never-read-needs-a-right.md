# A table that is never read needs a right (open)

- **Seen:** By an independent review. A table that is named only in an unused WITH query, or in `CREATE TABLE AS ... WITH NO DATA`, gives 42501 to a role that may not read it. An unpopulated materialized view gives 55000 there. PostgreSQL runs both.
- **Cause:** The binder notes a denial when it looks a name up, whatever becomes of that part of the plan.
- **Not done:** No fix has been tried. The denial is also what keeps the statement from taking that part's locks and making its calls, so to forget it could give a right away.
- **Test:** `promise/a-table-that-is-never-read-needs-a-right.sql`, an expected failure.
