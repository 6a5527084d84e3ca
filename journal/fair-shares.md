# Fair shares, and short by fact

## The problem

A query of 0.4 s took 6 to 8 s beside another role's twenty, because nothing below the session knew of roles. On `marts_aside`, queries of 20 to 60 ms
waited 2 s, because their estimates put them among the long ones. "Short" meant 25 ms at any size of data.

Two busy roles can each have half of a machine, so the roofline for the first is twice the time alone, or less for a query that cannot use every core.
For the second there is no free gain: with a fixed number of clients, whatever short queries no longer wait, heavy ones do.

## The design

- **One weighted fair queue**, by group, role and class, orders both a process's workers and its reads. It replaced the loads' own 40%.
- **A query's width** follows its flow's share of the threads. Before, a query on a saturated segment got one worker.
- **Admission** counts places by role. A promise of memory cannot be taken back without losing work, so each role leaves some free.
- **Admission learns** each shape's work from the segments' reports, and derives the limit of "short" from recent queries.

Starting every query at once, and letting the least served go first, would need no prediction. It was not built: minimums are 1 to 13 MiB of a pool
of about 150, and an operator cannot be suspended without its memory.

## First version (`78ea24fe`), against `5ab37403`

On 32 quiet AMD EPYC cores, by `bench/benchmarks/sharing.py --repeats 1` and `cold.py`. Each figure is of **one run of 13 to 56 s, with answers unchecked**.

| | Before | After |
| --- | --- | --- |
| `kestrel`, 100 million: 16 queries beside another role's twenty, times alone | not run | 1.1 to 2.0, and one 2.6 |
| `marts_aside`, 20 million: 8 queries, the same | not run | 1.5 to 2.3, 2.6 and 2.8 |
| A load of 405 MB beside the close | 2.0 | 1.6 |
| `kestrel`, queries an hour | 278,895 | 279,864 |
| Its short queries' p95, times alone | 3.3 to 7.4 | 5.2 to 6.7 |
| Its heavy queries' median, s | 2.4 | 3.8 |
| With 200 clients and 2,000 sessions: rate; short p95; slowest heavy query | not run | 87%; 10 to 18 times; 12 s |
| `marts_aside`, queries an hour | 65,678 | 66,998 |
| p95 of `one_order`, `payment_pivot` and `tier_moves`, times alone | 96, 2.4, 38 | 30, 23, 18 |
| `scattered` from disk at 2,000 IOPS: queries an hour; short p95; writer p95 | 33,577; 1.2 s; 9 s | 35,381; 4.7 s; 31 s |

Roles and loads were served well. **The wrong guess was that a wider short class is better.** A trace of admission showed three things.

- The short lane has memory for six tool-written queries. It went by arrival, and now held queries ten times their size. It now goes cheapest first, and measured queries overflow into free memory.
- Queries that started early ceased to count by their age, so on a busy machine fifteen ran. They now count for longer, and leave room.
- A look-up from disk does as much work as the limit, and was sent to the long lane for 12 s.

## From disk, measurement lost

`scattered`, 30 million, a fifth cached, 700 IOPS, four decks. The machine's load was 130 to 200, but the disk set the pace. One run each, unchecked.
The second version is `28210bc4`, which also has other changes to storage and locks.

| | Queries an hour | MB a query | Short p95, s | Writer p95, s |
| --- | ---: | ---: | ---: | ---: |
| `5ab37403` | 38,247 | 6.6 | 1.6 | 16 |
| Second version | 35,771 | 7.4 | 2.4 | 21 |
| The same, with `ledgerline.measured_work = off` | 40,440 | 6.0 | 2.3 | 14 |
| Second version, straight after its load | 29,681 | 8.1 | 2.2 | 41 |

The likely cause is that a query which shared a pass seems cheap, and next starts early and makes its own. So a query with a footprint went by its estimate, [until later](long-queries-from-disk.md#admission).
A better measure would charge it for what it would have read alone. The last row may show compaction's third of the disk, which was not timed by itself.
In the one trace, the writer's longest wait in admission was 1 s. Its UPDATE needed about two seconds of the whole disk, so no order can give it a p95 of 2 s there.

## What measurement gains by itself

`marts_aside`, 12 million, second version. Both clusters ran at once, on a machine with a load near 280, so only the contrast means anything.

| `ledgerline.measured_work` | Queries an hour | p95 of the three, times alone |
| --- | ---: | --- |
| off | 11,656 | 75, 6.0, 39 |
| on | 11,910 | 21, 10, 26 |

The goal of five times is not met. The fair queue, the width and the shares of borrowed memory were not timed apart.

## Ranking by role starved large queries

One start in four ignored roles, but only for a query whose memory was free at that moment. In the queue's unit test, a query of 60% of the pool, whose role had one endless query,
was still waiting after 1,000 starts by two roles whose queries overlapped. All now wait for the oldest once 64 in a row have passed it, so at most one start in 65 is out of rank for that. Its cost was not timed.

## The rules of admission

- The limit of "short" is two thirds of the size at which half of the recent work was done, and at least 25 ms.
- One run shows that a shape is shorter than its estimate, and two that it is longer. A new leader learns afresh.
- One UPDATE or DELETE at a time also passes short queries that wait for memory.
- A query can wait for memory if two queries have been promised nearly all of it, or if many roles have.

## What a role can expect

By `bench/benchmarks/sharing.py`, with 8 segments and their mirrors on one quiet AMD EPYC machine of 32 cores.
`kestrel` has 100 million events, and the others 20 million.
Each figure is of one run of commit f65d768d, with answers unchecked. No process passed its cap.
A star marks a run that also had two changes to the scheduler, which [were not kept](short-queries-in-a-burst.md).

| | Seconds a run | Times the time alone | Aim |
| --- | ---: | --- | ---: |
| Each of 16 queries, beside another role's twenty\* | | 1.2 to 2.4, and **2.8** for one short query | 2.5 |
| A load of 405 MB beside the close\* | | 1.9 | 3 |
| Each short query's p95: `kestrel`, 40 clients | 35 | 2.6 to 3.7 | 5 |
| The same with 200 clients and 2,000 sessions | 37 | **5.9 to 10.6** | 5 |
| The same for longer\* | 98 | 3.1 to 4.5 | 5 |
| `marts`, 40 clients\* | 52 | 2.7 to 2.9 | 5 |
| `marts_aside`, 40 clients\* | 48 | 3.8, **6.7** and **11.9** | 5 |

With 200 clients the close kept 96% of its rate, and its slowest query took 19 s.
The percentiles leave out each client's first query. Short queries are slowest just after many clients begin at once, until most of those are waiting for heavy
queries.
