# A drain rolled back a transaction whose table was sorted

**Seen.** A REPEATABLE READ transaction that had only read got 40001 from its next UPDATE, after a sort and a switchover.

**Cause.** Only the primary that sorted knows where the rows went, and a reader is not inside the `WriteGate`.

**Fix.** A switchover also waits until no snapshot is older than the segment's last sort. Background sorts rest meanwhile, [for ever longer](long-queries-that-overlap-hold-off-a-drain-for-ever.md), so that overlapping queries cannot hold it for ever.

**Tests.** The reproduction; `a_switchover_waits_for_the_snapshots_that_are_older_than_a_sort`.

**Cost.** Availability: a drain, or a role that goes home, waits for any query that began before the last sort, even one that will never write. The sorts of earlier terms are [guessed](a-drain-after-a-sort-and-a-failover-rolls-back-a-transaction.md).
