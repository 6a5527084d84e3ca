# Admission: who may start, and who waits for whom

## The problem

Forty clients share 164 MiB of lendable memory on each segment. Something must keep the sum of the running queries'
*minimums* within that, or one of them fails. That part was never in doubt. The open question was how many long
queries to run at once beyond it. Fewer means more memory each and less spilling; more means busier processors.

All figures are the close at 100 million rows with 40 clients and the writer, on an otherwise idle machine of 32
AMD EPYC threads. Each is **one run** of 1,000 queries, timed without checking answers. The same setting gave
154,800 and 174,700 in two runs, so differences under 10% mean nothing. DuckDB did 101,400 there, with a short p95
of 0.33 s and a p99 of 10.5 s.

## First design: admit by estimated memory (`f58a84e`)

Each long query claimed the memory that it was estimated to want, up to 40% of the pool, and started when the claims
fitted in 75% of it. Its place in the queue was its arrival plus four times its estimated work.

| Largest claim | Threads a segment | Queries/hour | Idle | Medium p50 | p99 | Writer p95 |
| --- | --- | --- | --- | --- | --- | --- |
| 40% | 4 | 84,700 | 49% | 3.9 s | 8.3 s | 6.9 s |
| 25% | 4 | 117,100 | 30% | 2.7 s | 5.9 s | 3.5 s |
| 18% | 4 | 129,300 | 24% | 2.3 s | 5.9 s | 2.9 s |
| 12% | 4 | 132,100 | 20% | 2.2 s | 6.2 s | 3.4 s |
| 18% | 6 | 133,100 | 19% | 2.3 s | 5.8 s | 3.5 s |
| 18% | 8 | 138,700 | 19% | 2.1 s | 5.5 s | 3.3 s |
| 12% | 8 | 152,900 | 14% | 1.9 s | 5.5 s | 2.6 s |
| 18%, and 16 times the work | 8 | 150,000 | 17% | 0.5 s | 9.5 s | 1.4 s |

**The wrong guess** was that spilling is dear, and worth leaving processors idle to avoid. From a claim of 40% to one
of 12%, the processor time of a run went from 686 s to 692 s. A spill here is a narrowed copy into the page cache. So
the estimate of wanted memory bought nothing, and cost half of the machine. On a disk that is really read, that may
change; it has not been measured.

Three more things showed:

- **One segment is always behind**, because it has the largest shipper's window partition. With four threads it could
  not use the cores that its neighbours left idle. Segments now get twice their share of threads.
- **The writer waited as long as a medium query.** Its 5,000-line COPY has no size until it has ended, was costed as a
  large one, and queued.
- **One queue mixes sizes.** Weighting work more only moved the wait about, and, by reasoning, six queries of an hour
  each would have shut out everything but the short lane for that hour.

## Second design: a few of each size (`a9d081f`)

Long queries fall into classes by estimated work, each eight times the last, and four of each class run at once. Order
within a class is arrival. A query that runs far past its estimate moves up and frees its place. Loads have a lane of
their own, limited by memory alone, so stalled ones cannot take the queries' places.

| Running in a class | Queries/hour | Idle | Short p95 | Medium p50 | p99 | Writer p95 | Worst segment |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 155,200 | 19% | 0.04 s | 0.57 s | 7.6 s | 0.22 s | 190 MiB |
| 4 | 154,800 and 174,700 | 14% | 0.05 s | 0.55 s | 7.8 s | 0.26 s | 204 MiB |
| 6 | 164,600 | 10% | 0.05 s | 0.59 s | 7.0 s | 0.28 s | 225 MiB |
| 8 | 154,400, and one query failed | 10% | 0.06 s | 0.53 s | 8.2 s | 0.30 s | 234 MiB |

Throughput is level, so four was chosen for the slack that it leaves under the cap. The failure at eight is followed up
in [memory.md](memory.md). **The price** is in the heavy queries: with a fixed number of clients someone has to wait,
and the p99 went from 5.5 s to about 7.5 s while the median medium query went from 1.9 s to 0.55 s.

**Later**, on the [second workload](text-keys.md), short look-ups waited 2.5 s at the 95th percentile. The likely cause: they
cost just over the short lane's limit, and shared a class with joins whose cost on text had been underestimated up to six times. Classes
are now four times the last, not eight, and a misjudged query moves up twice as soon. That change was reasoned and not
timed by itself; [speed.md](speed.md) has the figures with it.

## Loads go first

At 192 segments and 2 billion rows the writer's p95 was 80 s, and `pg_stat_activity` showed its 5,000-line COPY queued, with its table locks held.
Loads had their own limit, but stood in one line with long queries for memory. On 8 segments memory had rarely been what anyone waited for; relayed
motions and larger tables raise the minimums. Letting loads pass would still leave one waiting for a long query to end, and a fixed share would be
wasted where nobody loads. So loads go first, and long queries leave free what the last load needed, up to a quarter of their pool.
The writer's p95 fell to 10 to 19 s on the same overloaded machines. A load of files had counted as a long query, and queued for 64 s of its 106; it is now a load too.

## Third design: shared places, and shorter waits for cheaper queries

On `wide`, short queries waited 4.1 s at the 95th percentile, against DuckDB's 0.9 s. One of them costs just over the short lane's limit. It shared
a class with regular expressions that were costed at a twentieth of their time, and order within a class was arrival. We also hoped that running
fewer heavy queries, with more memory each, would save much spilling. Four of each class could be sixteen at once.

Now six long queries run at once, and each class is sure of one place beyond those. A place goes to the query whose wait, counted in arrivals,
is greatest for its work. Work above 200 ms a segment counts as 200 ms, so heavy queries keep their order and none starves. A query passes the oldest
only if it leaves memory for it. A short query that runs for 0.4 s moves to the long lane, which frees the short lane's memory. Regular expressions
and look-ups by Bloom filters are now costed.

Figures are from 32 quiet cores, with 40 clients and the writer. Each is **one run** of 11 to 16 s, without checking answers. Repeats differ by up to 6%
in throughput, and by a factor of two in the short p95. All columns are of one build, so the old policy has the new costs too.

| Thousands of queries an hour; short p95; p99 | Four of each class | Six places | Six places, and 4 threads for 8 |
| --- | --- | --- | --- |
| `scattered` | 198; 0.06; 5.4 | 197; 0.10; 4.0 | 208; 0.10; 4.1 |
| again | 198; 0.12; 5.4 | 194; 0.07; 4.2 | 201; 0.10; 4.3 |
| `kestrel` | 286; 0.05; 3.5 | 285; 0.07; 2.8 | 309; 0.04; 3.1 |
| again | 302; 0.06; 3.3 | 291; 0.05; 2.8 | 308; 0.04; 3.2 |
| `wide` | 207; 1.29; 4.8 | 206; 0.81; 5.4 | 210; 0.78; 5.5 |
| `reconciliation` | 77; 0.27; 6.9 | 81; 0.21; 7.6 | not run |

**The hope was wrong: admission buys no throughput.** With 4, 8 and 14 places, `scattered` took 56, 59 and 63 processor seconds a deck, and kept 28, 30
and 31 cores busy. What fewer queries save, idle cores lose. So we did not build lending by the work that memory saves, nor admission by stage.
The policy moves the tails: the p99 falls by a fifth on `scattered`, and **rises by a tenth on `wide` and `reconciliation`**.

Segments now get just their share of the cores as threads. That gained 2 to 8% in all five pairs, though not in one earlier pair on `reconciliation`. The reason
for twice as many was the largest shipper's window, which is now [cut into ranges](range-partitioning.md). The price, not measured, is that a lone query
that is stuck on one segment has half the threads, and that fewer threads can wait for a cold disk. `threads_per_segment` overrides the default.

Options that lost:

- **Places of a class weighted by work** (`ff4642c0`), so that cheap queries fit beside dearer ones. On 8 cores `wide`'s short p95 went from 4.9 s to 6.2 s, because a
  freed place still went to the oldest.
- **A short lane up to 50 ms** (`69878c83`). `wide`'s short p95 was 0.21 s, but `kestrel`'s went from 0.05 s to 0.07 s and `scattered`'s from 0.06 s to 0.11 s.
  That is within the noise, but both moved the wrong way.
- Letting a query borrow eight times the free memory, for three, made no difference (185 thousand an hour against 184). Nor did switching off replanning,
  capped broadcasts and late fetching (183), so watching for them costs `scattered` nothing that one run can show.

## Tried, and within the noise

Motion buffers of 512 KiB (148,900) and 2 MiB (163,000) in place of 1 MiB; at most four, or at least two, workers for a
pipeline (159,700; 154,800); and for jemalloc four arenas, a larger thread cache, huge pages and looser extent reuse
(154,400 to 165,300). None was kept.
