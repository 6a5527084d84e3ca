# An upsert of one row was refused if a volatile function read its table

- **How it showed.** 0A000, where PostgreSQL answers.
- **Cause.** The guard went by the shape of the plan, which has a UNION ALL.
- **Fix.** The binder notes that a write changes one row at most: one proposed row, or for MERGE one source row and an ON that fixes a key. The guard
  then does not apply, unless RETURNING calls a function.
- **Tests.** `bugs/regressions/upsert-with-a-function-that-reads-its-table-is-refused.sql`.
- **Cost.** None.
