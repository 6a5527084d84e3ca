# ON CONFLICT by a second key got 23505 under REPEATABLE READ

- **Found by** an independent test of racing writers.
- **How it showed.** 23505 where PostgreSQL gives 40001, so a client did not retry.
- **Cause.** Keys were checked in the table's order, and only the arbiter's error became 40001. Not even that one did, if DO UPDATE set the key or the statement had a write in WITH.
- **Fix.** The keys of ON CONFLICT are checked first. A repeated value gives 40001 unless the transaction's own snapshot shows both rows.
- **Tests.** `repeatable-read-on-conflict-by-a-second-key-gets-23505.py`, and `repeatable_read_checks_its_keys_against_rows_that_it_cannot_see` in `sql/keys.rs`.
- **Cost.** One more query before that error.
