# REPEATABLE READ wrote by definitions that had been replaced

- **How it showed.** A row passed an old CHECK function, took an old default, and DROP IF EXISTS left a newer table.
- **Cause.** Only locked objects were compared with the latest catalog.
- **Fix.** A statement that locks is bound by the latest catalog too (`session/src/session/definitions.rs`). It fails with 40001 if its locks,
  notices, functions, views or foreign keys differ, or if a function that it may reach has changed.
- **Tests.** `bugs/transactions/repeatable-read-writes-by-definitions-that-have-been-replaced.py`; `sql/keys.rs`.
- **Cost.** A second binding, if the catalog has changed since the snapshot. A body is taken to call every function that it seems to, so a 40001 can be
  needless. A name that EXECUTE puts together is not followed.
