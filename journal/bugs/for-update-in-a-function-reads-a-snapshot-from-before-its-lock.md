# FOR UPDATE in a function read from before its lock

- **How it showed.** Two withdrawals both passed a check of the balance.
- **Cause.** A volatile function whose call might not be made exactly once ran on its caller's view.
- **Fix.** Only a function that is not volatile has its caller's view, and it may not lock rows, as in PostgreSQL. Each statement of a volatile one
  takes its own view, after its locks. If a call takes a lock, a statement with inlined volatile reads moves to a new view.
- **Tests.** `bugs/transactions/for-update-in-a-function-reads-a-snapshot-from-before-its-lock.py`; `sql/keys.rs`, `sql/scripts/what_a_write_sees.sql`.
- **Cost.** A snapshot for each statement of such a function.
