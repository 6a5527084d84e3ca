# A running query drew from a counter that ALTER SEQUENCE had left behind

- **How it showed.** An independent review altered a sequence while a cursor of the same transaction drew from it. The values came again after COMMIT, or the cursor waited for its own transaction for ever.
- **Cause.** A query kept the transaction and the definitions from when it began.
- **Fix.** The queries of a session share what its transaction has now (`OwnSequences`). A wait for a sequence ends with `lock_timeout`, and is in the search for deadlocks even outside a transaction.
- **Tests.** `sql/keys.rs`, `sql/scripts/what_a_write_sees.sql`.
- **Cost.** A cursor may skip one batch of values when its transaction first takes a lock.
