# The loss of the leader's host rolls back other coordinators' transactions (open)

- **Found by** a comparison of the promises with the known issues, which had it without a test.
- **How it shows.** A session on a standby has written, and the leader's host is killed. Its COMMIT gets 40001, which is true: nothing is kept, and a retry works. But a transaction is promised to outlast any host other than its own coordinator's.
- **Cause.** A transaction ends with its leader's term. Its locks and its place in the write gates are in that leader's memory, segments discard the work of earlier terms, and commits that are in doubt are settled by the same rule.
- **Tried.** Only reading. It is no small change: the standbys would have to claim their transactions and row locks from the new leader before it grants any lock or tells a segment what has ended,
  and the commit protocol's argument and its simulation would have to follow. The same change would end [the drain that a client's handovers hold off](transactions-that-hand-over-to-each-other-hold-off-a-drain.md).
- **Test.** `failover/the-loss-of-the-leaders-host-rolls-back-other-coordinators-transactions.py`, an expected failure.
