# ALTER SEQUENCE neither held nor restored the count

- **How it showed.** Values were given twice.
- **Cause.** It kept the old counter, and `nextval` took no lock.
- **Fix.** It starts a new counter where the old one stands, so a rollback returns to the old. The leader locks a sequence before it counts: in the
  caller's transaction if there is one, and otherwise for that moment.
- **Tests.** `bugs/transactions/alter-sequence-neither-holds-nor-restores-the-count.py`; `sql/scripts/what_a_write_sees.sql`.
- **Cost.** One more commit for each ALTER SEQUENCE. DDL on a sequence waits for the open writers that have drawn from it, as in PostgreSQL.
  Format: the fields `txn`, `session` and `patience` of `Count`, since version 3. Below that the old counter is kept and no lock is taken: an earlier leader
  would go on counting from the old counter, and an earlier standby's wait could deadlock unseen.
