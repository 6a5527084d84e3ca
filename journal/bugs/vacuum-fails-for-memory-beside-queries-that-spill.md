# VACUUM failed for memory beside queries that spill

- **Found by** an independent test of the release 8069c2e0.
- **How it showed.** Beside dozens of large joins on segments of 256 MiB, VACUUM got 53200, and background compaction gave up. It was a race.
- **Cause.** Admission sets nothing aside for a compaction, so it was refused over 4 MiB once queries had claimed the pool. The same held for the merging of a transaction's tiny files, the pages of history, and a restore that splits files.
- **Fix.** Those use `Broker::maintenance_account`. When it is refused, it claims the memory as its minimum, which makes borrowers spill, and waits until the process really has room.
  Admission was not used: CLUSTER and a transaction's merging hold locks, and would wait there behind queries that take hours.
- **Tests.** The reproduction of this name, which is a race, and `maintenance_gets_memory_that_was_promised_to_queries_and_makes_borrowers_yield`, which is not.
- **Cost.** Queries spill a little sooner beside a compaction. It still fails with 53200 if memory that cannot be spilled leaves it no room for a minute.
