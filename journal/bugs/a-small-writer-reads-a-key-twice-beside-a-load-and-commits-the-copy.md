# A small writer read a key twice beside a load, and committed the copy

- **Found by** an independent test of the core.
- **How it showed.** A transaction inserted one key, and a load committed the same. The first copied the table, with that key twice, emptied it by TRUNCATE, DROP or EXPLAIN ANALYZE, and committed.
- **Cause.** [The check before a read](a-load-sees-a-primary-key-twice-and-commits-what-it-made-of-that.md) was made only if the reader's own keys were unlocked. But a load goes by no locks, so either side's being large is enough.
- **Fix.** Before it reads the table, a writer of locked keys asks the leader whether a writer of unlocked ones has committed there since its last check. If so it checks again, and gets 23505.
- **Test.** The reproduction of this name.
- **Cost.** One request to the leader for each read of a table in which the transaction has stored keys, if anything has committed since.
