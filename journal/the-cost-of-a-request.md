# The cost of a request, and what fills the cache

## The problem

With a fifth of `scattered` cached, the close ran at 1.16 times DuckDB's rate on a disk of 2,000 requests a second, and 1.47 on one of 150 MB/s. The writer's p95 was 4 to 14 s.
We logged each request with its query and the code that made it, for five decks of 100 million events. That build already had the first two changes below.

| Who | Requests | MB |
| --- | ---: | ---: |
| The writer's 37 transactions | 45,000 | 3,000 |
| Spill files, nearly all `dwell_time`'s | 3,400 | 1,470 |
| All the rest | 52,000 | 10,700 |

And a segment's retained stripes took about 32 MB of its 63. Spills, gaps and the writer's blocks kept pushing them out.

## The writer's roofline

It changes 250 scattered rows, and a new version needs every column. That is about 1,100 requests, even with neighbours joined and a quarter cached.
So a writer that commits within 2 s takes a third to a half of the first disk, of which DuckDB, with no writer, has all. Only an update that stores just the changed columns would avoid that. It was not built.

## What was tried

Each figure is of one run, unchecked, on the first disk. The VM was busy, unless it says otherwise.

| Change | What it gave |
| --- | --- |
| 64 neighbouring keys share a page of the key index. | A transaction reads 75 pages, where 20 keys needed 1,100 by arithmetic. |
| An UPDATE fetches across files, with dictionaries, and the cost of a request is learned. | With the first, the writer's p95 was 2.5 s. The close ran at 32,213 an hour and 31.8 MB, no better, since the writer committed more often. |
| A store keeps three quarters of its query's share while the disk is congested. Gaps and fetched blocks are dropped. Key ranges are retained. | 41,623 and 22.9 MB. `dwell_time` spilled 34 MB, not 241, and a segment retained 51 MB. They were not measured apart. |
| A fetched block is dropped at once (3945d59f). | Row locks read it again, which doubled the writer's fetches. It now stays two seconds. |
| A scan of all dates is no companion of one of 60 days. | `history_by_industry` read 56 MB on the second disk, against 87 before on the first. |
| A query that has just missed a pass waits for the next (56809e78 to f35fde16). | Nothing: 22.7 MB with it and 22.2 without, on a quiet VM. Removed. |
| Six places, against two | 47,433 against 44,966 on a quiet VM, at equal bytes. Five are kept. |
| Stripes of twice the length; protecting three times as much for followers | Nothing |
| A batch that has begun goes first (bfbdd00a). | On `wide` it saved no requests, and the writer's worst rose to 23 s. Removed. |

The time of a request could not give its cost, since nearly all of it is spent in a queue that processes share. The device's counters give 150 to 450 KB on the first disk, and about 15 KB on the second.
The first rule, in simple proportion, stayed near 80 KB on `wide`, where the limit of bytes is never reached.

A second run with the same `--draw` flatters the writer, whose rows are by then in one small file. The runs for places had that advantage.

## Measured

`cold.py BINARY scattered 100000000 --seed 191`, with an optimised build of bfbdd00a, 40 clients, the writer, and a new draw for each run. The VM's load average was 150 to 300, so the rates are floors. All 2,800 answers were checked, and none was wrong or failed.

| Disk | Cached | Queries an hour | Of the disk's limit | MB a query | Short p95, s | The writer's p95, s |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| 2,000 requests a second | A fifth | 41,166 | 87% | 23.8 | 0.7 | 3.4 |
| 150 MB/s | A fifth | 19,349 | 69% | 19.6 | 1.0 | 6.0 |
| 150 MB/s | A tenth | 18,646 | 96% | 28.3 | 1.2 | 8.0 |

An earlier build filled 98% of the second disk for 66 s, at 19.4 MB a query and 27,534 an hour. DuckDB's 13,705 is of another run, on a quiet VM.

## What is left

- `wide` gained nothing on the first disk: about 12,000 an hour at a million rows, with a short p95 of 30 s. Most requests are fetches of 100 columns for a few rows. Such a batch can wait ten seconds between its turns, and is evicted meanwhile.
- 400 million events on three hosts has not been run.
