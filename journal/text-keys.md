# A second workload, and what text keys cost

## The problem

When the close first ran faster than DuckDB, it was fair to ask how much of that was Kestrel's shape. Its keys are dense
integers, its facts lie in time order, and its largest join needs no motion. So `bench/workloads/bazaar` was written to be the
opposite: text and sparse keys, tables stored on keys that they are not joined on, searches in long strings, a join on
ranges alone.

At 50 million rows, with each query alone, Ledgerline took **more** processor time than DuckDB on 13 of the 15 queries
then timed, and about 1.9 times as much over a deck. On the close it took half. The advantage had not carried over.

## Where the time went, and what was done (`855b1c0`)

| Seen in the profile | Change |
| --- | --- |
| Interning a string for a grouping is three dependent cache misses: up to 32% of a query | Each link is prefetched for 256 strings at a time, and the table is kept a quarter full. |
| Confirming a text join key by `memcmp` on a cold line: 15% | The build side's strings are prefetched in a pass of their own, and short ones compared in line. |
| LZ4 on text between processes of one machine: 6 to 12% | Motions compress only when their sites are on more than one machine. |
| A dimension's few strings were flattened, sent, and interned again | Small dictionaries travel as dictionaries. |
| A join on ranges alone tried every pair | Each group of the build side is sorted by its lower limit, so a probe finds its stretch by search (`join/band.rs`). |
| `timestamp::date` was thought to have as many values as the timestamp | A cast's distinct values are bounded by its range. |

Processor milliseconds for a query alone, with two threads a segment, one run each on a heavily loaded machine:

| Query | Before | After | DuckDB |
| --- | --- | --- | --- |
| campaign_reach | 2,425 | 225 | 6,255 |
| category_views | 4,481 | 2,868 | 3,143 |
| bought_together | 5,795 | 4,265 | 3,538 |
| above_average | 4,598 | 3,565 | 5,708 |
| busiest_pages | 22,235 | 19,538 | 12,591 |
| viewed_not_bought | 6,663 | 6,809 | 7,670 |
| landing_pages | 9,844 | 10,855 | 9,549 |
| daily_customers | 987 | 1,051 | 338 |

## Under load, it did not show as throughput

Two decks from 40 clients, old and new in turn, on 32 threads, timed without checking answers:

| | Queries/hour | User seconds | Kernel seconds | Seconds lost to other tenants |
| --- | --- | --- | --- | --- |
| before | 36,900; 38,500; 35,700 | 461; 411; 445 | 64; 54; 57 | 8; 0; 59 |
| after | 29,300; 28,200; 36,700 | 347; 349; 366 | 107; 111; 78 | 337; 322; 1 |

Two of the new runs were spoilt by the host. The clean one used a fifth less user time, more kernel time, and was no
faster: a quarter of the machine stood idle. So **no gain in throughput is claimed** for these changes. They were kept
for the processor time, and because a join on ranges is no longer quadratic. The idleness led to finer classes in
[admission](admission.md).

## Wrong guesses

- **The range look-up was expected to speed up `contract_accrual`**, whose join has five candidates for each match. It
  did not (1,641 ms before, 1,647 after): the time is cache misses on the group, not the four pairs that fail.
- **Correcting the estimate for `daily_customers`** brought in a partial aggregate, which halved the rows moved and cost
  as much as it saved.
- **Link-time optimisation** (thin, one code unit) gave 187,300 against 179,200 on the close in the one clean pair of
  runs, which is within the noise, for a build of over five minutes. It is off.

## Still slow

A grouping on millions of long strings (`busiest_pages`) moves nearly every row, because a segment sees too few repeats
to reduce them first. A look-up on a column that is in no order reads the whole column: files have no Bloom filters.
[work-per-row.md](work-per-row.md) has what came next.
