# ON CONFLICT of distinct keys deadlocks across two tables

- **How it showed.** 40P01, where PostgreSQL does not wait. Since ON CONFLICT goes by hints, a table whose keys are all hints can show it too.
- **Cause.** ON CONFLICT holds one lock for all of a table's keys until its transaction ends.
- **Fix.** None yet. It would take locks on single keys.
- **Tests.** `bugs/promise/on-conflict-of-distinct-keys-deadlocks-across-two-tables.py`, which still shows it.
- **Cost.** None.
