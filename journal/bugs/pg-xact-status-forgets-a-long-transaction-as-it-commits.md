# `pg_xact_status` forgets a long transaction as it commits

- **Found by** an independent test.
- **How it showed.** A transaction stayed open while 100,000 others committed. Just after its COMMIT its status was NULL.
- **Cause.** The set of outcomes evicted its lowest id, which is the transaction that began first.
- **Fix.** From cluster version 7 the state also keeps the order of the commits, and evicts by that.
- **Left.** If such a transaction does *not* commit, its status is NULL and not `aborted`, and a new leader does not inherit it amid its COMMIT. Telling that needs the log to know which transactions were open.
- **Test.** The reproduction of this name, and the unit test of `protocol/src/outcomes.rs`.
- **Cost.** Another 100,000 ids in each coordinator's memory and snapshot.
