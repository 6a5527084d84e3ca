# Weighing reads by what they cost the disk

## The problem

On a disk of 2,000 requests a second, `wide` ran at 9,398 queries an hour, and read 95 MB for each. On one of only 150 MB/s it ran at 14,490, and read 36 MB.
So reading through gaps saved a fifth of the requests, and wrecked the cache. We logged every request with its query, and mapped the cached pages with `mincore`.

| What we found | The change |
| --- | --- |
| A fetch counted as a follower of any scan near its row. Whole stripes were left cached for it, and it dropped one block. | Fetches and sparse scans publish nothing. |
| A gap with one cached page was not dropped at all. A request whose last page was cached did not wait. | A request is trimmed when its turn comes, and drops just the pages that it brought. |
| A fetch's blocks stayed until its query ended, up to 30 s later. With 10 MB kept on purpose, a segment's 50 MB were still full. | They are released with their rows. |
| An eighth of the requests were blocking reads, many of pages that had been found cached and then lost. | A scan looks again after 5 ms. A fetch's batch is shorter, and once begun is seldom interrupted. |
| Lean columns were not counted, though a fetch needs a request for each. | A read is weighed by its bytes and requests, for each byte that would be kept. |
| A request of 8 KB took as much of the queue as one of 512 KB. | Depth, rank and fair shares go by cost. |
| A scan's requests averaged 280 KB. | They end at multiples of 512 KiB in the file. |
| The writer waited up to 4 s in a short lane that fetches had filled. | One UPDATE at a time passes. Its wait there is now 0. |
| Four seconds of a scan's speed caused a handover. From disk, they show only its place in the queue. | It takes a minute while the cache is short. |

## Why short runs were quicker

Without the writer, `scattered` ran at 70,200 an hour, and with it at 45,279. It took about 1,600 requests a transaction.
The earlier runs that gave 62,608 repeated a draw on the same data, so the writer's rows were already in one small file. With a new draw, a restarted cluster is no quicker than a fresh one.

The writer still needs about 1,200 requests, and 1,300 on `wide`: one for each column of each row, less what is cached or joined. That is the roofline of an UPDATE that moves rows.
At one commit in 2 s it is 30% of the disk, and a quicker writer would take more. The close cannot reach twice DuckDB's rate beside it until a small UPDATE stores only the changed columns.

## Steps

`cold.py BINARY WORKLOAD ROWS --ratio 5 --mbps 500 --iops 2000 --seed 201`, with 2 million wide rows or 100 million events, and a new draw each time.
Each is one run of 50 to 90 s at a load average of 100 to 240. The disk set the pace, but for the last third of two runs of `scattered`. Changes in one row were not measured apart.

| Each adds to the last | `wide` | MB a query | Short p95, s | Writer's p95, s | `scattered` |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before | 9,398 | 96 | 42 | 12.4 | 45,279 |
| Weights, and filling spans | 11,541 | 57 | 30 | 9.0 | 41,712 |
| Trimming, looking again, full requests, the queue by cost, the writer's pass | 11,631 | 75 | 35 | 3.9 | 51,465 |
| No sparse followers | 13,048 | 63 | 24 | 6.2 | 54,982, with 90% of the budget |
| Fetches release at once, and begun batches go on | 15,599 | 56 | 17 | 5.1 | not run |

In the third row the writer committed twice as often, which took what the queries had saved. In the last, a batch that had begun could overtake itself, which deepened the queue. That was then mended.

| Tried and dropped | What it gave |
| --- | --- |
| Admission by measured work while the cache is short | `wide`: 11,087 against 13,048. A query that has not ended has no measure, so nearly all counted as short. |
| No weights and no filling | `wide`: 10,967 against 11,631 |
| 80% of the budget, with half the stripe and a quarter of the reading ahead | `wide`: 12,459 against 13,048. The budget ratcheted down to 10 MB. |
| Remembering evicted blocks five times as long | `wide`: 14,867 against 15,599 |
| 85% of the budget | `scattered`: 2% fewer requests, twice, which is within the noise |

## Measured

8d434767, optimised, one run each on the same busy machine. No statement was run again, no role changed and no process passed its cap.

| Data | Disk | Queries an hour | Seconds | KB a request | Short p95, s | Writer's p95, s |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `scattered` | 2,000 IOPS | 52,870 | 125 | 195 | 0.6 | 3.3 |
| | 150 MB/s | 26,427 | 111 | 94 | 0.9 | 7.5 |
| `wide` | 2,000 IOPS | 13,662 | 133 | 138 | 18 | 5.2 |
| `wide_aside`, not tuned on | 2,000 IOPS | 7,501 | 162 | 122 | 39 | 5.8 |
| | 150 MB/s | 9,384 | 97 | 35 | 13 | 5.2 |

Every answer of `scattered` and `wide_aside` was checked, and right. Of `wide`, only the run of 15,599 was checked, and it was right too.

The second disk gained nothing on `scattered`: an earlier pair of four decks gave 24,177 with most of these changes and 24,276 without.
DuckDB ran `wide` at 8,548 and 4,177 on the two disks, and failed 15 of 300 and 4 of 100 queries. It filled only three quarters of the first disk, so its rate there is a floor.
On `scattered` it filled half, so [its quiet runs](runs/release-0.3.md) of about 33,000 are the ones to compare with, and on `wide_aside` its 7,192, not the 2,739 that it reached here.

The storm's command (`scattered 30000000 --ratio 4 --iops 400 --decks 1 --threads 16`) changed no role, restarted nothing and answered rightly.
A file of 295 MB loaded in 2.8 s at best alone, and in 4.1 and 5.3 s beside the close, at 150 MB/s. On the first disk those were 1.5, 2.7 and 3.4 s.

## What is left

- `wide_aside` gained a sixth, where `wide` gained almost half. It writes 10 MB a query, and `wide` 1. We did not look further.
- A wide row takes about 45 requests, so a page of 25 is no short query for the disk. With forty clients such queries wait tens of seconds.
- On the second disk the writer needs few bytes, but about 40 round trips one after another, each of 100 ms or more. Longer batches and looking ahead in look-ups did not bring its p95 down.
  In the last trace, most are single blocking reads in its fetch, probably of dictionaries' pages. Each makes the fetch request again what has been evicted since.
  Reading all the rows' codes first would let those pages come in one batch.
