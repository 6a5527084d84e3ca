# An open reader of an external table failed its loads after growth

- **Found by** an independent test of growth.
- **How it showed.** While a transaction that had read an external table with LOG ERRORS stayed open, every load from that into a table that had spread gave 40001.
- **Cause.** The transaction kept the mover from widening the log, and a load cannot write to more segments than its log has.
- **Fix.** A log is always widened beside its writers, so it is done before any other table.
- **What remains.** A transaction that has locked or truncated the log still has that effect.
- **Cost.** None.
- **Test.** The reproduction of this name.
