# Convoys and staging

## The problem

With a fifth of the data cached, `marts` and `wide` read about as much for each query in the close as each query reads alone on an empty cache.
So neither the cache nor sharing gained anything, and a look-up of `wide` could wait 47 s.

Figures are of `cold.py BINARY WORKLOAD ROWS --ratio 5 --mbps 150 --decks 2`, on 8 segments, with 40 clients and the writer. `marts` had 10 million rows (765 MB) and `wide` 1.5 million (1,310 MB).
Each is **one run** of 35 to 110 s from an empty cache, on 12 cores of an overloaded machine, with the engine optimised and the coordinators not.
A star marks a run that had to compete for its cores. Only its bytes say much, and even those are higher, since convoys then drift apart.

## The roofline

A temporary trace logged each request with its query, and each decision of admission.

| MB a query | `marts` | `wide` |
| --- | ---: | ---: |
| Each alone, on an empty cache | 87 | 49 |
| The close, before | 51, and 66\* and 71\* | 41, and 46\* and 51\* |
| DuckDB with six clients, one deck | 118\*, with 36 written | 79\*, and 5 of 100 failed |
| Every page that two decks touch, read once | 3 | 6 |
| One pass for each 40 long queries, but `customer_mart` by itself, since it needs most of the pool (by arithmetic) | about 19 | |

| What the trace showed | Size |
| --- | --- |
| Convoys had two members, with a dozen of one shape waiting. Their memory was estimated at 91 and 201 MiB, and they held 20 and 7. | `margin_explore` was over half of the bytes of `marts`. |
| Queries that came before the cache had proved short had no footprint, and shared with nobody. In a close that is the first 40. | |
| Four queries that each want most of the pool ran at once, since every class is sure of a place. | 3.0 of 13.8 GB were spills read back. |
| A page that had come was evicted while its query waited for the rest of its batch. Asking again raised the query's rank, so it waited longer and lost more. | A third of the bytes of `wide`. One look-up read 13 MB on a segment where it needed about 3. |
| A look-up that had once become "long" had a ninth of the disk, behind every later query. | Short p95 of 21 to 34 s |

Footers, the writer and mirrors were not the cause. Only primaries were read.

## The design

**Convoys** ([sharing.rs](../crates/admission/src/sharing.rs)). Segments report the most memory that a query held, and admission remembers it by shape. A convoy takes as many as fit in 1.2 pools, and one place of two.
It waits for comparable queries to end rather than start short of memory. A query's urgency is multiplied by the number that its pass would serve.

**Staging** ([staging.rs](../crates/disk/src/staging.rs)). While reads queue, what the disk delivers is copied to borrowed memory, and stays until its batch is done with, and a second more.
[Buffers of our own](reading-ahead.md#choices) were once rejected for their size. These are only a safeguard, so they can be dropped whenever memory is wanted.
`mlock` would need a limit that processes seldom have. Making the pages active would not do, since the kernel seems to keep only about half of a small cache active.

**Levels at the disk** ([read_queue.rs](../crates/disk/src/read_queue.rs)). A role's queries are one flow. A query's level rises at 1, 8, 64... MiB, and within a level the oldest goes first.
This replaced the classes of service at the disk, the rule for batches that had begun, and the urgency of reading again.

**Places follow the busiest segment's work**, not the mean. At 20 billion events the median host idled 27% and the busiest 2 to 6%, so places were added that could only lengthen short queries' waits.
This is reasoned, and **not measured** at that size.

## What each step gave

| Each adds to the last | `marts`: MB; queries an hour | `wide`: MB; queries an hour; short p95, s |
| --- | --- | --- |
| Before | 51; 10,523 | 41; 13,138; 34 |
| Convoys by measured memory, and one flow at the disk | 50\*, against 71\* | 38\*, against 46\*; 28 s |
| The same with one place, straight after a load | 36; 14,017 | 27; 20,275; 11 |
| Two places again, staging, and waiting for promises | 45; 11,380 | 26; 20,677; 9.7 |
| A convoy's room counts all who run; ranks without the learned cost | 36; 14,292 | 29; 18,460; 7.8 |
| **Levels; a convoy also waits for older queries that started early** | **28; 18,366** | **25; 21,641; 4.3** |
| The same, with a new draw | **40; 12,566** | 25\*; 21,568; 4.5 |
| DuckDB, one deck | 118; 4,308\* | 79; 6,103\*; 3.0 |

Every answer of those two rows was checked, and right, and no query was run again.
**`marts` varies much with the draw:** the first wrote 0.2 MB a query, and the second 6. That run was not traced. The likely cause is which queries start together before the cache has proved short.
In the first, its short p95 was 0.8 s, against DuckDB's 3.0, and the writer's 1.5 s, and 2.5 s on `wide`.
DuckDB kept 92% of the disk busy, so its rates are the disk's. The first, fifth and sixth rows have one draw, and the three between them another. A repeated draw flatters the writer.

### Staging is partly more cache

`cold.py` holds the page cache constant, whatever the processes take. Staging held 18 MB a segment on average, or 140 MB in all, which on a real host would come out of the cache. So the old build was also run with that much more.

| MB a query; short p95, s | `marts` | `wide` | `scattered` |
| --- | --- | --- | --- |
| Before | 51; 1.1 | 41; 34 | 8.9\*, 9.6\* |
| Before, with 140 MB more cache | 65; 0.9, and one run again | 25\*; 13 | not run |
| Now, without staging | not run | 37\*; 22 | 6.6\* |
| Now | 28; 0.8 | 25; 4.3 | 4.4\*, 3.5\* |

**On `wide`, the bytes that staging saves are no more than the same memory would save as cache.** Its gain is that it uses memory which queries leave idle under the cap, and that short queries wait less.
The gain of `marts` is the convoys'. Where a segment has gigabytes of cache, expect little of staging.
`scattered` had 20 million events and 60 MB/s, in three decks with a new draw each time. Its cache was so small that staging may have doubled it. Its short p95 was 1.8 and 2.7 s before, and 2.5 after.

With 500 MB/s and 2,000 requests a second, `wide` went from 68\* MB and 13,317 an hour to 38\* and 19,584, and its short p95 from 31 s to 11. Neither run filled the disk. `marts` has no such pair.

## What failed, and wrong guesses

- **A convoy's room first counted only its own members.** Eleven queries that need 9 MiB each then started beside one that had borrowed the pool. They spilled, and read back 1.2 GB in 138,000 requests. That is the 45 above.
- Those spills then taught admission that the shape needs 57 MiB. The figure now falls at once, and rises by a quarter at most.
- **The queries that were run again were cancelled by the guard**, in the one case that was traced: two large borrowers had the process 18 MB over its mark. The second attempt has one worker and cannot borrow, so it read 1,050 MB for 310.
  That happened once in each run of `marts` from the second row to the fifth. Admission now avoids the pairing, but a borrower can still be cancelled where it could have spilled.
- **I expected least attained service alone to cure the short queries.** It made all thirty advance together, and a rank that included the learned cost of a request punished those that began before it was learned.
- Halving a stripe, a fetch's batch and more of the reading ahead, with half as much again for staging, gave 25\* MB for 29 on `wide` before there were levels. It was not tried with them, or on a quick disk, and is not kept.

## What is left

- At a size where DuckDB's 2 GiB hold all the data, as [before](long-queries-from-disk.md#from-disk), nothing was measured. Nor was a disk so quick that the processors set the pace, where two convoys may be too few until places are added.
- `customer_mart` is half of the bytes of `marts`, in a pass for each query, since it holds 93 MiB.
- `margin_explore` needs rows of one block in 25. Its run-time filter lets 0.23% of the others through, which is nine in every block, so all its columns are read: 412 MB for about 190. Fetching them after the join would cure that at any size.
- A wide row costs over a megabyte, since a block of each column is read. `claims_export` and `stuck_parcels` still read a quarter of their bytes twice.
- Files are no smaller. The keys of `marts` are random, and the fat texts of `wide` are [within a fifth](text-storage.md) of zstd's.
- Between the processes of one host, only the kernel decides who has the processor, and it knows nothing of short queries.
