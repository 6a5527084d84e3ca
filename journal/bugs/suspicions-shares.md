# Suspicions about shared memory, disks and descriptors

These proved real.

| Suspected | Settled in |
| --- | --- |
| Resting segments creep | [resting segments](resting-segments-keep-memory-and-descriptors.md); it was no leak |
| The permit for a memory retry is held in the queue | [a queued retry](a-queued-retry-for-memory-holds-up-the-others.md) |
| Dropped storages stop the merging of newer tables | [dropped tables](dropped-tables-keep-newer-ones-from-being-merged.md) |
| A process's first 64 MiB of spill files ignore the disk's reserve | [a runaway spill](runaway-spill-fails-other-queries.md) |
| 53200 with nine clients at 96 MiB | [a second chance](a-second-chance-is-cancelled-for-what-it-borrowed.md) |
| A dead host takes more memory than was counted | [a dead host](a-dead-host-takes-more-memory-than-was-counted.md) |
| A fuller mirror takes the room kept for logs | [a mirror](a-mirror-takes-the-room-kept-for-the-coordinators.md) |
| Endless loads of many shapes fill the lane | [one role's endless loads](one-roles-endless-loads-keep-another-roles-load-waiting.md) |
| An exported snapshot or a cursor fills a segment with files | [an exported snapshot](an-exported-snapshot-stops-everyone.md); [a query that never ends](a-query-that-never-ends-stops-small-commits.md), which is open |

The [counters of rolled-back sequences](counters-of-rolled-back-sequences-leak.md) and the [systemd unit](systemd-unit-cannot-export.md) had been mended already, and were not staged again.

## Staged, and did not show

Two were tried together, on a development build with the default caps: that a newcomer's prepared statement gets 53200 beside sessions full of savepoints, and that stacks and C's `malloc`, which cannot be refused, pass a cap or fail a neighbour.

For 50 s, three sessions kept all the savepoints that they could. Eight more repeated a list of 900,000 constants, 9,000 parentheses, a sum of 100,000 terms, endless recursion, deep JSON, deep patterns, 12 MB of JSON, and the compression of values of 12.8 MB.
All but the last were refused, with 53200, 54001 or 2201B. Each of 342 new sessions prepared a statement and got its answer. No process ended, and the peaks were 571 MiB on the coordinator and 173 on a segment.

The first had been seen once in 72 trials, so one run says little. But the ledger now keeps a floor for newcomers in just that state (`FEW_KEPT_BYTES`), with a unit test.
