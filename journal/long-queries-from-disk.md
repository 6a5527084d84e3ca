# Long queries from disk

## The problem

With a fifth of the data cached, long tool-written queries ran at half of DuckDB's rate. The disk delivered 132 to 202 MB for each, of which 65 were asked for, and short queries waited up to a minute.
At 20 billion events, a query of 7 s waited four minutes, five ran at a time, and the scrub made most of the reads.

The changes were built without a limited cache or disk, and [measured from one](#from-disk) only together, beside other work. So what each gains by itself is not known.
[Convoys and staging](convoys-and-staging.md) came later, and traced the bytes.

## Where the bytes go

Each query of `marts` was run alone after its files' pages were dropped, at 8 million rows on two segments. The deck's mean was 66 MB from the disk, and no query read much more than it asked for.
So scans do not request needless bytes there, and the excess must come of pages that are evicted before their use. `customer_mart` also spills 776 MB, and `margin_explore` 48.

| Suspect | Evidence | Change |
| --- | --- | --- |
| Spilled partitions | By the code. The first 96 MiB of a store share a file, in blocks of about 47 KB. A miss read 512 KiB there, ten partitions' worth, and waited for each in turn. | A miss requests the partition's own next megabyte at once. Each request takes only as much of its neighbours as a request costs. |
| Whole dictionaries for a few rows | [Measured](sorted-loads.md#measured) on `wide`: 97 MB for 8 that were asked for | They are requested by the rows that the last stripe needed. |
| Stripes that are lost and requested again, up to four times | None. [Shorter stripes lost](weighing-reads.md#steps) on `wide`. | None |

Where requests are dear, a spill's request is still up to 512 KiB, so the first change can help only the disk that is short of bandwidth much.

## Admission

**Work is learned from disk too.** That [lost twice](fair-shares.md#from-disk-measurement-lost) before, and each cause now has its answer.

| Then | Now |
| --- | --- |
| A query that had shared a pass seemed cheap, started early, and made its own. | From disk, a shape counts as the dearest of its last five runs. |
| Estimates know nothing of the disk, so beside measured queries nearly all others seemed short. | From disk, a query that has not been measured is short only if it is estimated as tiny. |

**Cheaper long queries go first.** Two things had made the order one of arrival. All work above the limit of a short query counted alike, and none could pass the oldest unless both fitted in memory, which they never do when memory is what is short.
Work now counts up to eight times that limit. A query is protected from being passed only once its turn has come, or if it is the oldest and needs most of the pool.
In a test of 40 clients with queries of 7, 15 and 33 s, of which memory holds three, they wait for 17, 32 and 71 others. In order of arrival each would wait for 40.
A first form had no exception for the largest, and let the chosen query pass older ones too. Three tests of starvation failed, and were right.

**The number of places follows the workers.** After each round, the work of each query's busiest segment is compared with what their workers could have done. Below three quarters, with queries waiting, there is one more place, up to twelve.
A role may then also hold two thirds of the memory, and not half. The disk's time counts as work, so a full disk adds no place.
Only a model has tested this. Its gain at full size is bounded by the busiest host, which idled 2 to 6% where the median idled 27%.

**Queries are still run again for want of memory:** three of 200 on `wide`, in memory, with 16 workers a segment. Two failed within 17 ms.
The likely cause is that every cursor of a wide scan requires its own buffers of 2 MiB or more, and admission counts one. Further cursors should borrow theirs, or not start.

## The scrub

It read 5 MiB/s for each copy without end. A pass is now spread over a week, at twice the rate that this needs, and pauses while scans read the disk, for as long as it is ahead.
A copy of 417 GB reads 0.7 MB/s on average. No copy's mean is under 0.5 MiB/s, so a small one is still read often. **The price** is that damage which no query reads can stay unknown for much longer than 22 hours.
An idle pass may be followed by a busy one, so the bound is a period and a half if the files stay the same. The docs promise two, and `scrub_days = 0` gives the old pace.
A quarantine is released only after a pass, and would have held its room for a week or more. So a copy that has one reads at the full rate.

## From disk

`cold.py --hosts 2 --segments-per-host 1 --ratio 5 --mbps 150 --decks 1`, with 40 clients and the writer, on a machine whose processors were overloaded. The bytes say more than the rates.
Each figure is one run of 100 queries. "Now" also has the changes to joins, motions and spills of the same time. Ledgerline's answers were checked in the three runs that are marked \*, and were right.

| `marts`, 5 million rows | MB read a query | MB written | Queries an hour | Short p95, s | Run again for memory |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before, straight after the load | 136\*, 123 | 18, 17 | 3,949, 4,389 | 4.2, 2.9 | 0, 1 |
| Now, straight after the load | 54\* | 12 | 9,750 | 1.4 | 1 |
| The same, with `measured_work = off` | 60 | 16 | 8,928 | 0.7 | 3 |
| Now, in later runs on the same data | 71\*, 82, 73 | 18, 33, 26 | 5,835, 5,581, 7,081 | 1.6, 0.8, 1.6 | 4, 5, 7 |
| The same, without `mirror_reads` | 76, 80 | 25, 33 | 6,840, 6,421 | 0.7, 0.7 | 6, 6 |
| The same, with `measured_work = off` | 83 | 31 | 6,451 | 0.7 | 9 |
| DuckDB, six clients | 31 | 12 | 13,577 | 0.7 | |

| `wide`, 600,000 rows | MB read a query | Queries an hour | Short p95, s | Writer's p95, s | Run again for memory |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before | 68, 58 | 8,001, 9,341 | 43, 34 | 33, 31 | 0, 0 |
| Now, without the mends to [look-ups](sorted-loads.md#measured) | 39 | 14,063 | 17 | 4.4 | 2 |
| DuckDB, six clients | 9 | 32,683 | 0.8 | | |

- `marts` reads under half of what it did, straight after a load. Neither workload meets its target. DuckDB's own 2 GiB are more than all the data at this size, which flatters it.
- **Later runs, each after a restart, read more, spill twice as much, and run more queries again.** The cause is not known, and the old build had no such run. It is not the learned work or the added places, since it is the same without them.
- Reads may now go to mirrors while the cache is short. On this even cluster that made no difference beyond the spread between runs.
- Short queries of `wide` still wait far too long.

## In memory

`marts` at 3 million rows, with 40 clients on 12 cores, alternately and unchecked, in runs of about 4 s. The old build did 158, 187 and 182 thousand queries an hour, and the new 153, 169 and 186.
Short queries' p95 was 0.17 to 0.20 s in all. So a cost of a few percent is not excluded.
