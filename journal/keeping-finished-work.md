# Keeping finished work

A read survived a lost host only by starting over, and only until its first megabyte had gone out. A query of 36 s whose host died
at 32 s answered at 92, and an export failed with 40001. The aims were that a result goes on with each row once, that losing a host at
80% of a long query makes it at most 1.3 times as long, and that a query which meets no failure pays under 3%.

Results now go on, and aggregates over a large scan meet the aims. **Joins of large tables with each other do not**, and an export
repeats its query from the start. [Later work](keeping-long-joins.md) took up those joins.

## A result that is streaming

A second run of a query is not the first again: segments interleave by chance, ties fall differently, floats add up differently.

| Option | Verdict |
| --- | --- |
| Skip as many rows as were sent, and compare a digest | It works only under a total order. Most exports have none. |
| Release a round of the scan at a time | Exactly once by construction, but not above a sort, a grouping or a window, and every row waits on disk. Not built. |
| Keep a fingerprint of each row sent, and subtract those from the new run | Chosen. It knows nothing of plans, and changes no format. |

The first option is the special case of the third in which no rows tie, so one mechanism does both. It keeps a digest of the rows before the
last sort key, and fingerprints only for the rows with that key. Sort keys that the client did not ask for are carried to the coordinator.
New rows are held back until all the old ones have been found. Checking at the end would be too late, since a cursor may never be read to its end.
Fingerprints have 128 bits: with 64, ten billion rows would collide.

An export of 20 million rows without an order costs the cluster 8.6 to 9.3 processor seconds instead of 7.2 to 7.9, and 16 bytes of the
coordinator's disk for each row. That is **18% more, not 3%**, though the client was the limit and waited no longer. A result under a megabyte is not fingerprinted.
With a host lost at 80%, the answer was right each time, and the coordinator's peak was 235 MiB. It took 2.1 to 2.3 times as long, because beyond
1.8 million fingerprints the whole new run goes to disk and is partitioned before a row is sent. After those files got whole batches, a run
with a slower client took 1.2 to 1.3 times as long, but still three times the processor time.

It still fails with 40001 if the query is volatile, if its transaction has written, or if the runs differ in a row that was sent. That
is likely for a float sum, for LIMIT without an order, and for `row_number` over ties.

## A long query

Three ways were tried as plain SQL, on 40 million rows joined twice with themselves on different keys, on four segments. They were not built further.

| Way | Processor seconds |
| --- | --- |
| As it is | 12.1 |
| Four rounds of the driving scan, each a query that builds its joins anew | 16.1 to 16.5 |
| Four rounds by the first join's key | 39.0 (for one join, 14.8 against 5.3) |
| The first join's result stored on two copies | 14.1 to 15.0 |

All cost far more than 3%. Keeping only the survivors' work costs nothing, but the mirror then repeats the lost segment's 80% alone, so the client waits as long.

What is cheap is to keep rows where they are few, and not to build the joins again. So a `Checkpoint` between the two stages of an
aggregate keeps the partial groups on the coordinator, and the phase that fills it runs in rounds *inside one job*, with the same hash tables.
Rounds are cut by time and not by size, so no estimate decides their length, and all segments stop together. A position is a file and a block, with a
digest of the list of files that the other copy checks.

`bench/robustness/lost_work.py --times 400` gave these, on four hosts of one segment and one thread. The machine had 32 cores and a load of about 100
from other work, so times vary by 20% or more. The rows that were scanned are the steadier figure.

| Query | No fault, off | No fault, on | Killed | Paused | Cut off | Rows scanned, at most |
| --- | --- | --- | --- | --- | --- | --- |
| Scan and aggregate | 56.5, 47.9 s | 48.3, 47.9 s | 1.09 times | 1.18 | 1.22 | 1.05 times |
| Three shuffles of 1.25 billion rows, against 500,000 keys | 59.8, 53.1 s | 58.1, 53.9 s | 1.00 | 1.28 | 1.00 | 1.02 |
| The scan among 40 clients (`--times 48`) | 26.6, 40.4 s | 36.7, 30.0 s | 1.12 | 1.23 | 1.11 | 1.05 |
| 150 million rows joined twice with themselves | 14.1, 15.0 s | 14.4, 16.9 s | | **2.41** | | **2.00** |

With the rule off, a pause made the first three 1.9 to 2.1 times as long. In the quietest series, the scan took 37.0 to 37.5 s without rounds and 37.4 to 38.9 s
with them, at 0.6% more processor time. The shuffles' overhead is lost in the noise, between -2% and +6%. The hosts were not pinned to cores, so the figures
leave out that the survivors have more to do afterwards. With four hosts that could add up to 0.2.

**The worst runs** were 1.64 for the scan, and 1.78 and 1.91 for the shuffles, all within a few minutes in which other timings on the machine rose by half too.
A round could then last a third of the time so far, and rows were not yet counted, so the cause is not proved. The limit is now a sixth.

It was measured again once hosts were [given up sooner](slow-or-dead.md), with the tests' build on a busy machine (`--rows 60000000 --times 112 --repeats 1`). These queries are shorter than the minute of the aim.

| Query | No fault | Killed | Paused | Cut off |
| --- | --- | --- | --- | --- |
| Scan and aggregate | 34, 27 s | 1.06 times | 1.07 | 1.10 |
| Three shuffles | 31, 32 s | 1.15 | **5.05** | 1.15 |
| Joined twice with themselves | 5.9, 5.8 s | **2.28** | **2.37** | **2.10** |

The 5.05 is 125 s more than its neighbours, with 1.02 times the rows. The machine ran out of memory at that time, and an unrelated test lost 126 s too. That is the likely cause, but the run was not repeated.

### What is not covered

- A join whose build side is partitioned, because it is large or memory is short. It can be probed only once, so there is one round. The way forward
  is to make partitions readable again, and then to recompute only the lost segment's share of a build, spread over the survivors.
- Build sides are always built again after a failure.
- Many groups, DISTINCT aggregates, sorts, top-Ns, windows, right and full joins, and UNION ALL between the scan and the aggregate. If such a
  part ends in few groups and other work follows, it is kept once it is whole.
- A build side that is not deterministic, such as one with a LIMIT, a window or a float sum.
- A query that is expected to take each segment under 200 ms. One with `md5(repeat(...))` was put at 42 ms and took 22 s, and so had no checkpoint.

### What went wrong

- A round was first 20 times as long as the last one took to drain. On a busy machine the second round then took all the rest, and a test
  that counts the rows read again failed. The drain now counts only as far as the query has the threads to itself, and a round has a limit.
- With morsels of eight blocks to the end, the scan took 6 to 10% longer, though on a noisy machine. They now shrink to one block towards the deadline.
- The least expected work was first 50 ms for each segment. A checkpoint adds about 2 ms, which was 4% of such a query.
- Each motion first renumbered its own streams for a round. Collectors, added meanwhile, would not have, so the interconnect now does it.

## How it is checked

`force_resumption` and `force_checkpoints` interrupt every query that they can, and the scripts and the fuzzer run under both. The cluster tests kill and pause hosts.
Cuts are only in `lost_work.py` and the fault checks. [A simulation](simulating-the-store.md#attempts) gives up attempts with checkpoints at random.

Fourteen bugs were planted. In resumption: counting duplicates once, ignoring the digest, going on with a row unmatched (in memory, and on disk), dropping the rows
after the peers, taking NULL for zero, and sending everything again. In checkpoints: skipping a block, counting zones' totals in two rounds, trusting a LIMIT,
running a full join in rounds, probing a partitioned join twice, forgetting the positions, and keeping the rows of a round that never ended.
The last was missed at first, because the coordinator does not read a few rows until every sender has ended. It has a test of its own now.
