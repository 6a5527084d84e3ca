# A lone session deadlocked with a compaction

- **How it showed.** 40P01 for the only session of a cluster.
- **Cause.** The newest waiter of a cycle always lost.
- **Fix.** A compaction in the cycle loses instead.
- **Tests.** `bugs/transactions/lone-session-deadlocks-with-background-compaction.py`; `coordinator/src/locks/tests.rs`.
- **Cost.** That compaction's work is done again.
