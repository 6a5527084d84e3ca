# The whole row of an UPDATE's or DELETE's target had no row type

- **How it showed.** Six of PostgreSQL's regression statements, such as `UPDATE t SET a = a RETURNING t`, described the row as `record`, and `pg_typeof(t)` said so too.
- **Cause.** Only a table that is read, or inserted into, was marked as having its relation's type.
- **Fix.** `scan_to_change`, which UPDATE, DELETE and MERGE share, marks it too.
- **Tests.** `sql/scripts/rows_of_a_target.sql`.
- **Cost.** None.
