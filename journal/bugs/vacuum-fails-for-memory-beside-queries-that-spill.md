# VACUUM fails for memory beside queries that spill (open)

- **Found by** an independent test of the release 8069c2e0.
- **How it shows.** Beside dozens of large joins on segments of 256 MiB, VACUUM gets 53200, and background compaction gives up. It is a race.
- **Cause.** Admission sets nothing aside for a compaction, so it is refused over 4 MiB once queries have claimed the pool. The coordinator gives that refusal to the client.
- **Tried.** No attempt at a fix is on record.
- **Left to try.** Admit a compaction as a query is admitted, or let it wait and try again after a refusal.
- **Test.** `memory/vacuum-fails-for-memory-beside-queries-that-spill.py`, an expected failure.
