# Regaining the cached close

## The problem

On a quiet machine the close on `kestrel` ran at [0.84 of release 7e1e6aaf](runs/cached-close.md), and its load took 1.23 times as long.
The profile is flat. `history_by_industry` takes about 11 ns a row, in some twenty short passes, and no function has 4% of a deck. So there was no one cause.

## The causes

| Cause | How it showed | Mend |
| --- | --- | --- |
| The planner charged for listing a key's rows only if many pairs were *tried*. Once it knew that a band tries few, it broadcast 500,000 contracts. | `contract_accrual` took 1.38 times as long, in cache misses. | The charge goes by the pairs with equal keys again. |
| `invoice_line` is now stored by date, which probably makes each range of `invoice_id` larger. | `find_by_one_word` had 718 samples of `receivables_aging`, against 387. | `group_key_runs` looks a run of equal keys up once. |
| A read that lost its processor looked like one that went to the disk. The next 4,096 reads then asked the kernel first, so on a busy machine most did. | `cachestat` was 1.2% of the close. | A slow read makes 64 wary. Only a confirmed miss makes 4,096. |
| A load's [assistants](assistants-of-a-load.md) wrote each block under the lock that the worker needs to hand over the next. | Making the rows and writing them were each about a quarter of the load. By the code, they could hardly overlap. | Writing a block is a task too, to which the file is lent. |

`disjoint_band_lookup` is new. If a key's ranges do not overlap, a row has one candidate, found by one search. The join then goes on as one on a unique key does,
and skips a residual that says only what the band does. A strict limit moves the probe's value by one, so `since <= at AND at < until` counts as disjoint.

## What each gained

Optimised builds without LTO, 100 million events on eight segments, on 32 threads with a load average of 150 to 250. One build's figures differed by up to 10% there, so shares of a profile say more than times.
All sixteen answers matched 7e1e6aaf's.

| Change | Measure | Before | After |
| --- | --- | ---: | ---: |
| The cost of lists | `contract_accrual`, processor ms | 1,572 | 1,143 |
| `disjoint_band_lookup` | the same | 1,143 | 913 |
| `group_key_runs` | Finding groups, of `receivables_aging` | 18% | 12% |
| | of `unbilled_deliveries` | 18% | 9% |
| Fewer wary reads | `cachestat`, of the close | 1.2% | 0.7% |
| One integer key finds its group without a list of codes | Samples of about 18,200 | 555 | 412 |
| A loop of its own for a running total | the same | 117 | 53 |
| A radix sort counts both digits in one pass | the same | 411 | 378 |

The "before" of the three shares is a release build's. Two small changes were not measured alone: a bitmap becomes a Bloom filter by its set bits, and a dictionary is often not measured before it is held.
Nor was the load's mend, which saves waiting and no work. On the busy machine the events took 11.2 s with it and 9.8 s without, in one run each.

## Together

Release builds of 7e1e6aaf and 99cfc2dc, in turn, with 12 decks (14 to 17 s) and every answer checked against DuckDB's. None was wrong or failed. The newer build has other work in it too.
**The VM's host was busy:** each round waited for it for at least 70 processor seconds.

| | 7e1e6aaf | 99cfc2dc | Medians |
| --- | --- | --- | ---: |
| Queries an hour | 257,932; 259,556; 271,670 | 311,103; 298,213; 286,862 | 1.15 |
| Processor seconds | 421; 425; 415 | 396; 413; 420 | 0.98 |
| A second close, under `perf`, once | 284,278 | 264,529 | 0.93 |
| Minor faults, thousands | 255; 253; 259 | 393; 484; 269 | 1.54 |
| Load, s | 6.3; 5.6; 5.6 | 4.9; 6.0; 5.7 | 1.02 |
| Its processor seconds | 54; 46; 45 | 68; 79; 78 | 1.70 |

So the work for a query is about level again, where it had been a sixth more. The 1.15 is not to be trusted: after a restart, on a still busier host, the same build did 228,905 and 263,348.
A load takes as long as it did only while there are spare processors. Cascades, fingerprints and the order of time still cost their work.

At 20 million rows, each query alone, the weighted processor time of `marts` was 0.97 of 124d661f's, `skewed` 0.96 and `reconciliation` 1.00, with the same answers.
From disk, `cold.py BINARY kestrel 20000000 --mbps 100 --decks 3 --hosts 2 --segments-per-host 1` gave 65,639 queries an hour at 124d661f and 68,519 at 0743f936, once each, on the busy machine.

## What did not help

| Tried | Result |
| --- | --- |
| Loading with `time_order` off | A deck's queries took 26.4 s alone, against 25.7. The events are not sorted in either case. |
| Disabling `partitioned_motion`, `elastic_motion_buffers`, `partitioned_hash_join`, `checkpoints` or `large_motion_allowances` | Each was within 5% on six queries, which is noise. |
| jemalloc's `tcache_max`, `cache_oblivious` and `tcache_gc_incr_bytes` | The allocator stayed at 8.5 to 8.9%. This version never caches a block of over 32 KiB. |
| The [shelves](work-per-row.md) of 0e80ddf again, for blocks of 32 to 256 KiB | The allocator went from 9.7% to 8.5%, besides the shelves' own time. The total did not move. |
| Three places for long queries; slices of 4 ms; never stopping for a flow that is owed its turn | The host's noise hid any effect. Three places had fewer faults than six: 104,000 and 215,000, against 354,000 and 403,000. |

## Left

- The allocator is 9% of the close, mostly misses on its own records, and no caller has a tenth of that.
- A count could share a pass with a sum. That is at most 1%.
- A filter that keeps most rows copies every column. That is about 3%.
- A join partitions dense keys if its first rows are sparse, as in `receivables_aging`.
- A block is packed before its layers are tried, though only the size is needed.
