# ON CONFLICT did not see the writes of its own WITH

- **How it showed.** Rows that a WITH query deleted and the statement inserted again were skipped, and so lost.
- **Cause.** The proposed rows were joined only to the statement's snapshot.
- **Fix.** A write inside WITH returns its old and new keys after its RETURNING list (`sql/src/earlier_writes.rs`). ON CONFLICT takes the freed keys
  out of its scan, and conflicts with the taken ones. As in PostgreSQL, a write that nothing reads counts as later.
- **Tests.** `bugs/transactions/on-conflict-does-not-see-the-deletes-of-its-own-with.py`; `sql/scripts/what_a_write_sees.sql`.
- **Cost.** One more join for each such write.
