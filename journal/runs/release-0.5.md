# The figures of release 0.5

**Cached, 0.5 runs 1.17 times as fast as 0.4.0, and 2.27 times as fast as DuckDB**, by the geometric mean of six workloads. The goal was 3, with none under 2, and **is missed**: three that are kept aside do 1.5 to 1.9.
From disk it does 1.5 to 6.7 times DuckDB's rate, but the goals for short queries and for the writer are mostly missed.
In no run of Ledgerline was an answer found wrong or did a query fail. In the runs of `compare.py`, no process passed its cap or restarted.

| Goal | Measured | Met |
| --- | --- | --- |
| Cached, twice the better peer on every workload | 7 of 13; 1.52 at worst | No |
| Short queries and the writer wait no longer than in 0.4.0 | Short queries' p95 is 0.82 to 1.12 of the old, and the writer's 1.03 to 1.32 | No |
| From disk, twice DuckDB's rate | `scattered` 1.47 and 1.99; `marts_aside` 1.99 to 2.6; `wide_aside` 3.5 to 6.7 | No |
| From disk, short queries' p95 no worse than DuckDB's | In both rounds, only for `wide_aside` at 150 MB/s | No |
| From disk, the writer's p95 under 2 s | Only for `wide_aside` at 2,000 IOPS | No |
| Each public suite in half of DuckDB's processor time | 0.41, 0.53, 0.53 and 0.74 | No |
| No query of theirs over twice the best peer's | 28 of 177 are | No |
| Reuse gives 4 times with repeats, and 1.5 without | 2.6 twice; 1.2 and 1.4 | No |
| A batch's p95 under 2 s | 0.6 to 1.3 s | Yes |
| Batches back to back leave the analysts 85% for ten minutes | With reuse, 84.7% of their rate with neither, in one run of 40 s | Not shown |

## Method

Release builds ran on virtual machines of 32 cores (AMD EPYC) and 128 GiB, with reuse off, and with seeds and draws that had not been used. *Old* is 0.4.0 (f1b01b6e).
Each run of Ledgerline had a newly loaded cluster of 4 hosts with 2 segments each, 40 clients, the writer and the auditor, and when cached 260 idle sessions.
The peers were DuckDB 2.0.1 and Hyper, with no writer. Every answer was compared with DuckDB's. Runs are listed in order, and ratios are of medians.

```sh
bench/benchmarks/compare.py --dir DIR --seed SEED --draw DRAW WORKLOAD ROWS NEW:DECKS duckdb:DECKS OLD:DECKS hyper:DECKS
```

## Cached: db486d6c7, seed 166, draw 9166

Only fixes follow this commit. Decks were chosen so that each contender ran about as long, which was 14 to 34 s, but 4 to 10 s on `wide_aside`. A longer deal begins with the shorter one.
Hyper's third runs came after all the others. The cores waited under 9 s for their host in each step of two workloads.

| Queries an hour | Million rows | Decks: builds; DuckDB; Hyper | New | Old | DuckDB | Hyper |
| --- | ---: | --- | --- | --- | --- | --- |
| `claims_aside` | 10 | 14; 8; 5 | 198,980; 211,366; 238,439 | 151,861; 146,161; 168,250 | 106,016; 111,705; 139,706 | 83,526; 89,276; 90,249 |
| `marts_aside` | 10 | 12; 7; 5 | 173,122; 175,574; 202,583 | 153,643; 144,215; 156,110 | 115,478; 111,330; 127,519 | 95,744; 80,069; 86,007 |
| `reconciliation_aside` | 10 | 22; 14; 10 | 437,108; 380,052; 403,781 | 373,462; 338,648; 347,301 | 288,008; 225,815; 257,465 | 170,189; 183,017; 171,813 |
| `wide_aside` | 1 | 7; 4; 3 | 459,457; 469,437; 467,467 | 366,615; 430,876; 403,866 | 109,465; 125,973; 129,806 | stopped after 60 s |
| `kestrel` | 100 | 22; 7; 4 | 378,351; 371,473; 374,447 | 380,278; 367,213; 356,476 | 126,352; 128,779; 125,149 | 77,094; 80,916; 70,844 |
| `scattered` | 100 | 15; 6; 3 | 326,270; 315,181; 291,271 | 259,408; 272,377; 272,095 | 120,531; 115,652; 109,778 | 67,464; 68,602; 74,313 |

| New over | Old | The same, by round | DuckDB | The same, by round | Hyper |
| --- | ---: | --- | ---: | --- | ---: |
| `claims_aside` | 1.39 | 1.31; 1.45; 1.42 | 1.89 | 1.88; 1.89; 1.71 | 2.37 |
| `marts_aside` | 1.14 | 1.13; 1.22; 1.30 | 1.52 | 1.50; 1.58; 1.59 | 2.04 |
| `reconciliation_aside` | 1.16 | 1.17; 1.12; 1.16 | 1.57 | 1.52; 1.68; 1.57 | 2.35 |
| The geometric mean of those three | 1.23 | | 1.65 | | 2.25 |
| `wide_aside` | 1.16 | 1.25; 1.09; 1.16 | 3.71 | 4.20; 3.73; 3.60 | |
| `kestrel` | 1.02 | 0.99; 1.01; 1.05 | 2.96 | 2.99; 2.88; 2.99 | 4.86 |
| `scattered` | 1.16 | 1.26; 1.16; 1.07 | 2.73 | 2.71; 2.73; 2.65 | 4.59 |

`kestrel` is within the old build's range, so it gained nothing, and the gain on `wide_aside` is no larger than that range is wide.
The three were at [1.67 times DuckDB](second-speed-changes.md) on e20c18e6, with another seed and shorter runs. So nothing shows that the changes since then helped them.
The first baseline, f58a84e, ran four decks of `kestrel` once: 92,576 an hour, with a p95 of 47 ms for short queries and 5.4 s for the writer. The new build does 4.0 times that.
Hyper's answers to `carrier_scorecard` differ from DuckDB's, as [before](before-0.4.0.md), when it had rounded an average. They count towards its rate.

| p95, ms | Short, new | Short, old | Short, DuckDB | Short, Hyper | Writer, new | Writer, old |
| --- | --- | --- | --- | --- | --- | --- |
| `claims_aside` | 68; 62; 52 | 61; 65; 55 | 1406; 1360; 1087 | 385; 344; 389 | 300; 284; 289 | 267; 313; 243 |
| `marts_aside` | 151; 140; 142 | 133; 136; 119 | 909; 1052; 914 | 431; 622; 489 | 227; 241; 178 | 175; 195; 167 |
| `reconciliation_aside` | 35; 37; 36 | 38; 40; 40 | 388; 495; 410 | 239; 284; 275 | 248; 276; 234 | 209; 243; 240 |
| `wide_aside` | 106; 115; 115 | 149; 132; 141 | 1006; 876; 858 | | 257; 348; 316 | 339; 224; 241 |
| `kestrel` | 28; 28; 27 | 25; 24; 27 | 402; 344; 385 | 493; 1749; 558 | 266; 276; 300 | 266; 218; 233 |
| `scattered` | 30; 28; 27 | 29; 27; 30 | 620; 655; 681 | 592; 1779; 716 | 330; 328; 270 | 241; 287; 249 |

The writer commits once a second, so its p95 is a run's slowest commit or the next.

## The other workloads, cached: 29178125b, seed 164, draw 9164

All four had the same decks. There was time for one round, and a second of `marts`. Runs of 2 to 9 s say little, except on `marts`, where they took 21 to 27 s.

| Workload | Million rows; decks | New | Old | DuckDB | Hyper | Over old | Over the better peer | Short p95, ms: new; old | Writer's p95, ms: new; old |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | --- | --- |
| `marts` | 20; 3 | 46,892 | 49,901 | 26,685 | stopped | **0.94** | 1.76 | 153; 136 | 411; 198 |
| | | 42,860 | 39,934 | 23,184 | | 1.07 | 1.85 | 162; 156 | 362; 320 |
| `reconciliation` | 20; 4 | 203,248 | 182,961 | 88,167 | 71,973 | 1.11 | 2.31 | 98; 158 | 275; 287 |
| `skewed` | 20; 4 | 185,122 | 151,173 | 102,038 | 73,933 | 1.22 | 1.81 | 137; 251 | 179; 189 |
| `dashboards` | 20; 5 | 629,927 | 597,827 | 321,892 | 164,053 | 1.05 | 1.96 | 104; 87 | 193; 144 |
| `thaler` | 20; 5 | 459,867 | 375,047 | 107,571 | 126,278 | 1.23 | 3.64 | 637; 582 | 233; 232 |
| `bazaar` | 30; 5 | 200,454 | 169,682 | 91,255 | 81,257 | 1.18 | 2.20 | 59; 77 | 167; 137 |
| `wide` | 1.5; 4 | 649,200 | 525,574 | 37,114 | stopped | 1.24 | 17.5 | 126; 120 | 216; 230 |

The machine's cores waited 203 and 355 s for their host in the two steps that held `marts`, the first with `reconciliation`, and under 2 s in the others.
Hyper was stopped after 35 s, which is less than DuckDB took on those two. So **Hyper may be the better peer on `marts` and `wide`**, though it did under 31,000 and 42,000 an hour, with its start.
Its answers differed from DuckDB's in 56 queries of `skewed`, 40 of `dashboards` and 26 of `thaler`. They were not looked into, and count towards its rate.

## From disk: 29178125b

The options were `--cold '--ratio 5 --mbps 150'` and `--cold '--ratio 5 --mbps 500 --iops 2000'`. DuckDB had six clients and 2 GiB.
The sizes were chosen before any run, so that DuckDB's file is larger than that: 3,517 MiB for `scattered` at 100 million rows, 2,329 for `marts_aside` at 30 million, and 2,828 for `wide_aside` at 3 million.

### Four at once: seed 163, draw 9163

To save time, four runs of one contender shared the machine, each on a throttled disk of its own, so one's load could disturb another's queries. There was time for two rounds.
All had the same decks: one, but five and three for `scattered`. Runs took 27 to 370 s. **The first round was badly disturbed.** The cores waited for their host
1,798 s during the new build's runs, 1,630 during DuckDB's and 582 during the old build's. In the second they waited 114, 14 and 77 s.

| Workload | Disk | Contender | Queries an hour | MB a query | Short p95, s | Writer's p95, s | Load, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `scattered` | 150 MB/s | New | 23,562; 27,282 | 23; 20 | 3.2; 2.7 | 9.1; 5.5 | 26; 13 |
| | | Old | 20,438; 22,600 | 26; 24 | 2.4; 2.6 | 13.6; 11.6 | 29; 19 |
| | | DuckDB | 11,844; 13,672 | 43; 40 | 2.5; 2.5 | | |
| | 2,000 IOPS | New | 31,272; 40,649 | 21; 23 | 1.7; 1.9 | 9.1; 5.0 | 32; 16 |
| | | Old | 46,674; 46,597 | 24; 27 | 1.3; 1.7 | 8.7; 4.7 | 40; 36 |
| | | DuckDB | 15,689; 27,413 | 47; 51 | 1.3; 0.8 | | |
| `marts_aside` | 150 MB/s | New | 1,937; 2,718 | 230; 197 | 17.8; 20.3 | 3.5; 2.4 | 30; 22 |
| | | Old | 1,976; 2,015 | 273; 268 | 38.7; 12.4 | 1.6; 0.4 | 39; 36 |
| | | DuckDB | 971; 1,097 | 507; 486 | 17.4; 14.1 | | |
| | 2,000 IOPS | New | 3,795; 7,028 | 209; 163 | 40.5; 3.9 | 5.0; 2.2 | 30; 23 |
| | | Old | 4,389; 5,947 | 318; 280 | 7.6; 9.2 | 2.2; 0.6 | 39; 35 |
| | | DuckDB | 1,614; 2,671 | 509; 536 | 9.0; 4.5 | | |
| `wide_aside` | 150 MB/s | New | 7,503; 7,196 | 67; 64 | 13.9; 12.2 | 2.7; 4.1 | 103; 64 |
| | | Old | 6,257; 5,870 | 86; 93 | 19.1; 22.6 | 7.4; 7.4 | 77; 48 |
| | | DuckDB | 1,141; 1,069 | 355; 385 | 16.9; 17.7 | | |
| | 2,000 IOPS | New | 10,136; 10,740 | 96; 90 | 19.1; 17.6 | 1.2; 1.0 | 62; 42 |
| | | Old | 5,545; 4,858 | 172; 170 | 24.6; 29.3 | 9.1; 9.3 | 32; 32 |
| | | DuckDB | 2,888; 3,014 | 353; 347 | 6.2; 9.8 | | |

DuckDB failed 10, 15, 11 and 8 queries of `wide_aside`, which do not count towards its rate. The errors that were seen were all for want of memory.
On `marts_aside` a statement was run again for want of memory in one run of the new build, and in two of the old.

### `scattered` at 2,000 IOPS, by itself: seed 164, draw 9164

That pair looked like a loss, so it was run again with the machine to itself. The builds had six decks and DuckDB four, for 42 to 53 s. The cores waited 385, 16 and 16 s in the three rounds.

| Contender | Queries an hour | MB a query | KB a request | Short p95, s | Writer's p95, s | Load, s |
| --- | --- | --- | --- | --- | --- | --- |
| New | 46,573; 46,136; 47,965 | 24; 24; 24 | 158; 155; 158 | 1.1; 1.1; 1.1 | 2.5; 2.5; 3.0 | 6.4; 6.9; 5.9 |
| Old | 50,047; 47,352; 50,116 | 26; 28; 26 | 182; 184; 180 | 1.1; 0.9; 0.9 | 4.5; 4.8; 4.8 | 13.5; 10.9; 10.9 |
| DuckDB | 26,889; 33,598; 31,669 | 54; 50; 53 | 250; 250; 247 | 0.9; 0.6; 0.7 | | |

**The new build does 0.93 of the old one's rate**, and 1.47 times DuckDB's. Both builds use all the disk's requests. The new one reads 7% fewer bytes, in 7% more requests. Which change did that was not sought.

## Public suites: 29178125b

The four suites ran at once, each on eight cores of its own. A query's figure is that of the quickest of three runs, or of two for Hyper on TPC-DS. No engine was told of keys.

| Processor seconds; waited seconds | Ledgerline | DuckDB | Hyper | ClickHouse | Over DuckDB's | Over twice the best peer's, and the worst |
| --- | --- | --- | --- | --- | ---: | --- |
| TPC-H, scale 10 | 13.9; 2.0 | 26.2; 3.8 | 40.6; 6.1 | | 0.53 | 0 of 22 |
| TPC-DS, scale 10 | 53.3; 8.2 | 100.8; 16.0 | 223.6; 29.9 | | 0.53 | 5 of 99: queries 83, 44, 72, 28 and 68, at 2.6 to 2.0 times |
| Star schema, scale 10 | 4.5; 0.7 | 11.0; 1.5 | 10.1; 1.3 | 10.8; 1.6 | 0.41 | 2 of 13: 1.2 and 1.3, at 3 times |
| ClickBench, 20 million made-up rows | 36.2; 4.9 | 48.8; 6.5 | 53.0; 7.0 | 19.8; 2.8 | 0.74 | 21 of 43: from 0, query 37 at 32 times, 38 at 20, and 40, 39, 1 and 36 at 12 to 14 |

TPC-DS 18, 65 and 71 have ties in their order, and differed from DuckDB's row by row, as Hyper's did. They were not compared as sets. The other 174 answers matched.
Of the peers, only ClickHouse was given an order for ClickBench's table.

## The busy day: 29178125b, seed 165, draw 9165

`busy_day.py --recent --seconds 40` ran on `scattered` with 20 million events, newly loaded each time. The cluster and the clients shared 12 cores of another machine (Intel Xeon), whose other cores were busy.
A sample of 3% of the answers was compared, 199 to 511 in a run, and none was wrong. No query failed.

| Queries | Reuse | Queries an hour | Batches' median, s | The slowest batch, s |
| --- | --- | --- | --- | --- |
| Four fifths repeat, with a batch every 10 s | Off | 581,252; 584,849 | 0.7; 0.7 | 0.8; 0.8 |
| | On | 1,498,948; 1,531,262 | 1.0; 0.6 | 1.3; 0.8 |
| None repeats, likewise | Off | 564,897; 647,177 | 0.7; 0.6 | 0.9; 0.9 |
| | On | 678,560; 925,985 | 1.0; 0.6 | 1.2; 0.6 |
| None repeats, with 52 batches back to back | On | 555,785 | 0.7 | 1.6, and 1.3 at p95 |
| None repeats, with no batches | Off | 656,366 | | |

The other cores' load changed between runs. With repeats, the Python client may have been the limit. Ten minutes, twenty viewers and REFRESH were not run again: see [reusing work](../reusing-work.md).

## What the gains cost

The changes were timed together, so no cost here is traced to one of them.

| Against 0.4.0 | New | Old |
| --- | --- | --- |
| The writer's p95, cached: its median is higher on all six | 227 to 328 ms | 175 to 267 ms |
| Short queries' p95 on `marts_aside` and on `kestrel`, cached | 142 and 28 ms | 133 and 25 ms |
| Loading `kestrel`; `scattered` loads in half the time | 5.1 to 5.3 s | 4.8 to 4.9 s |
| `scattered` at 2,000 IOPS | 46,573 an hour | 50,047 |
| The writer's p95 beside `marts_aside` from disk, in all four pairs | 2.2 to 5.0 s | 0.4 to 2.2 s |
| Loading `wide_aside` onto a loop device, in all four pairs; cached, it is a little quicker | 42 to 103 s | 32 to 77 s |

## Limits

- No cached run lasted the minute that the goal asks for, and each workload had one seed and one draw.
- Only the six cached workloads ran on db486d6c7. It gained a change to resident code and some to large joins after 29178125b, and the release has further fixes.
- The small slow cases and the cost of small statements were not timed again. [0.4.0's figures](release-0.4.md) are of another machine and partly of other workloads, so they cannot be set beside these.
