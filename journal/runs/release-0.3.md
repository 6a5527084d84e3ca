# The figures of release 0.3.0

Taken with `bench/benchmarks/compare.py`, apart from the tuning, on fresh VMs of 32 AMD EPYC threads that ran nothing else. Each part had a VM of its own,
on which each build was made by `cargo build --release`. [The tables of that time](before-0.4.0.md) have the commands and the ratios.
The first two parts are of the release's code, and the rest of earlier builds. Each part's runs are in the order in which they ended, and none is left out. Times are in seconds, and a run's are rounded down.

## From disk: 4cbdbc3d, seed 195, draw 9195

`scattered` had 100 million events and `wide_aside` 2 million rows, with `--ratio 5`. DuckDB had six clients; no other number was tried. A shorter run has the first decks of the longer one's deal.
In each round `scattered` ran alone on the disk of 2,000 IOPS. To save time the other three comparisons then ran at once, each on its own throttled disk, Ledgerline first.
By its bytes and requests, each of those runs used at least 85% of its disk's limit.

| Round | Workload | Disk | System | Decks | Queries an hour | Run | Not right | MB a query | KB a request | Short p95 | Writer p95 | Load |
| ---: | --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | scattered | 2,000 IOPS | 4cbdbc3d | 18 | 52,311 | 123 | 0 | 26.3 | 194 | .585 | 2.916 | 16.5 |
| 1 | scattered | 2,000 IOPS | DuckDB | 4 | 29,334 | 48 | 2 | 50.9 | 246 | .701 | | |
| 1 | wide_aside | 150 MB/s | 4cbdbc3d | 2 | 8,128 | 73 | 0 | 66.6 | 31 | 32.193 | 7.468 | 27.0 |
| 1 | wide_aside | 2,000 IOPS | 4cbdbc3d | 2 | 7,125 | 83 | 0 | 144.9 | 143 | 54.986 | 10.682 | 25.6 |
| 1 | scattered | 150 MB/s | 4cbdbc3d | 9 | 27,654 | 117 | 0 | 19.2 | 94 | 1.018 | 7.792 | 15.3 |
| 1 | scattered | 150 MB/s | DuckDB | 2 | 13,968 | 51 | 0 | 38.1 | 263 | 2.096 | | |
| 1 | wide_aside | 2,000 IOPS | DuckDB | 2 | 7,151 | 75 | 17 | 188.3 | 218 | 2.380 | | |
| 1 | wide_aside | 150 MB/s | DuckDB | 1 | 2,593 | 104 | 8 | 187.6 | 230 | 8.760 | | |
| 2 | scattered | 2,000 IOPS | 4cbdbc3d | 18 | 54,159 | 119 | 0 | 25.9 | 197 | .579 | 3.125 | 11.1 |
| 2 | scattered | 2,000 IOPS | DuckDB | 4 | 31,587 | 45 | 1 | 53.0 | 248 | .605 | | |
| 2 | wide_aside | 150 MB/s | 4cbdbc3d | 2 | 8,510 | 70 | 0 | 63.4 | 31 | 25.217 | 9.501 | 19.2 |
| 2 | wide_aside | 2,000 IOPS | 4cbdbc3d | 2 | 7,047 | 84 | 0 | 133.9 | 130 | 50.095 | 9.507 | 21.9 |
| 2 | scattered | 150 MB/s | 4cbdbc3d | 9 | 27,978 | 115 | 0 | 19.2 | 94 | .798 | 8.705 | 13.9 |
| 2 | scattered | 150 MB/s | DuckDB | 2 | 13,723 | 52 | 0 | 38.7 | 263 | 2.908 | | |
| 2 | wide_aside | 2,000 IOPS | DuckDB | 2 | 7,121 | 76 | 15 | 198.6 | 222 | 2.704 | | |
| 2 | wide_aside | 150 MB/s | DuckDB | 1 | 2,614 | 107 | 5 | 193.3 | 226 | 7.900 | | |
| 3 | scattered | 2,000 IOPS | 4cbdbc3d | 18 | 50,352 | 128 | 0 | 28.0 | 197 | .511 | 3.084 | 11.2 |
| 3 | scattered | 2,000 IOPS | DuckDB | 4 | 35,307 | 40 | 0 | 47.9 | 252 | .699 | | |
| 3 | wide_aside | 150 MB/s | 4cbdbc3d | 2 | 8,650 | 69 | 0 | 62.5 | 32 | 30.036 | 12.524 | 22.8 |
| 3 | wide_aside | 2,000 IOPS | 4cbdbc3d | 2 | 6,936 | 86 | 0 | 134.4 | 128 | 46.800 | 9.509 | 25.2 |
| 3 | scattered | 150 MB/s | 4cbdbc3d | 9 | 26,484 | 122 | 0 | 20.3 | 93 | .852 | 6.298 | 14.3 |
| 3 | scattered | 150 MB/s | DuckDB | 2 | 14,191 | 50 | 0 | 37.4 | 263 | 2.330 | | |
| 3 | wide_aside | 2,000 IOPS | DuckDB | 2 | 6,645 | 79 | 20 | 182.5 | 224 | 2.398 | | |
| 3 | wide_aside | 150 MB/s | DuckDB | 1 | 2,474 | 113 | 5 | 200.9 | 228 | 7.480 | | |

No run of Ledgerline had a retry, a statement run again, a change of role or a process over its cap. Those of DuckDB's errors that were printed were all for lack of memory, and its rates count only the queries that it answered.
The VM's processors waited for the host's for 295 s during the first two runs, 37 s in the rest of that round, and 13 s in the other two rounds together. DuckDB's first run is its slowest, perhaps for that reason.

| | Median over DuckDB's median | Over its best run | Goal of 2 | Short p95 no worse than DuckDB's | Writer's p95 under 2 s |
| --- | ---: | ---: | --- | --- | --- |
| scattered, 2,000 IOPS | 1.66 | 1.48 | missed | met | missed |
| scattered, 150 MB/s | 1.98 | 1.95 | missed | met | missed |
| wide_aside, 2,000 IOPS | 0.99 | 0.99 | missed | missed | missed |
| wide_aside, 150 MB/s | 3.28 | 3.26 | met | missed | missed |

On `wide_aside` at 150 MB/s the short queries' p95 is 25 to 32 s, where [an earlier run](../weighing-reads.md) on another seed had 13. The cause was not sought.
There was no time for `--ratio 10`, 400 million events, Hyper or the earlier builds.

## In memory: 4cbdbc3d, seed 196, draw 9196

`kestrel` had 100 million events, `wide_aside` 1 million rows, and the others 20 million. Each system had 40 clients. Ledgerline also had 260 idle sessions, and DuckDB had 64 GiB.
The runs were cut far below two minutes to fit the time. It still ran out during the last run below, before the second round of `wide_aside` and the whole third round.

| Round | Workload | System | Decks | Queries an hour | Run | Short p95 | Writer p95 | Load |
| ---: | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 1 | kestrel | 4cbdbc3d | 20 | 324,410 | 22 | .027 | .287 | 5.3 |
| 1 | kestrel | 7e1e6aaf | 20 | 353,912 | 20 | .026 | .230 | 4.6 |
| 1 | kestrel | DuckDB | 8 | 113,624 | 25 | .385 | | |
| 1 | marts_aside | 4cbdbc3d | 2 | 68,106 | 10 | .726 | .141 | 8.7 |
| 1 | marts_aside | DuckDB | 2 | 53,191 | 13 | 2.032 | | |
| 1 | reconciliation_aside | 4cbdbc3d | 4 | 171,845 | 8 | .142 | .231 | 4.8 |
| 1 | reconciliation_aside | DuckDB | 4 | 103,456 | 13 | .894 | | |
| 1 | wide_aside | 4cbdbc3d | 4 | 396,087 | 3 | .205 | .253 | 8.6 |
| 1 | wide_aside | DuckDB | 4 | 129,879 | 9 | .912 | | |
| 2 | kestrel | 4cbdbc3d | 20 | 335,977 | 21 | .026 | .196 | 5.0 |
| 2 | kestrel | 7e1e6aaf | 20 | 356,668 | 20 | .026 | .208 | 4.7 |
| 2 | kestrel | DuckDB | 8 | 121,602 | 23 | .380 | | |
| 2 | marts_aside | 4cbdbc3d | 2 | 68,292 | 10 | .638 | .136 | 8.5 |
| 2 | marts_aside | DuckDB | 2 | 57,431 | 12 | 1.803 | | |
| 2 | reconciliation_aside | 4cbdbc3d | 4 | 177,536 | 8 | .114 | .229 | 4.7 |
| 2 | reconciliation_aside | DuckDB | 4 | stopped | 13 | | | |

No run that ended had a wrong or failed answer or a retry. No process passed its cap or restarted. The VM's processors waited 6 s in all for the host's.
By rounds, the close is 0.92 and 0.94 of 7e1e6aaf's, and 2.86 and 2.76 times DuckDB's. [Runs of 12 decks](../equal-runs-of-the-close.md) at bc1185b7, on another seed, had given 1.00. The cause of the difference was not sought.
The goal of 3 by the geometric mean, with no workload under 2, is missed: these four give 2.05, from 2.81, 1.23, 1.66 and 3.05. Hyper, f58a84e and the other workloads were not run.

## In memory: feba0023, seed 193, draw 9193

Ledgerline also had 260 idle sessions. DuckDB had 64 GiB, Hyper 80% of the 128, and each had 40 clients.
No run of Ledgerline or DuckDB had a wrong or failed answer or a retry. No process passed its cap or restarted.
In each of Hyper's closes the 96 answers of `carrier_scorecard` differed. At a small size, the difference is an average that it rounds to six decimals.

| Workload | System | Decks | Queries an hour | Run | Short p95 | Writer p95 | Load |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| kestrel, 100 million | feba0023 | 120 | 331,938 | 130 | .021 | .215 | 4.8 |
| | 7e1e6aaf | 20 | 351,786 | 20 | .025 | .254 | 4.5 |
| | f58a84e | 4 | 96,922 | 14 | .031 | 5.346 | 3.7 |
| | DuckDB | 8 | 123,920 | 23 | .364 | | |
| | Hyper | 8 | 72,676 | 39 | .124 | | |
| marts_aside, 20 million | feba0023 | 2 | 69,476 | 10 | .641 | .249 | 8.3 |
| | DuckDB | 2 | 58,112 | 12 | 1.755 | | |
| | Hyper | 2 | 40,951 | 17 | .895 | | |
| reconciliation_aside, 20 million | feba0023 | 4 | 177,286 | 8 | .187 | .823 | 4.9 |
| | DuckDB | 4 | 121,135 | 11 | .719 | | |
| | Hyper | 4 | 82,264 | 17 | .467 | | |
| wide_aside, 1 million | feba0023 | 3 | 371,154 | 2 | .252 | .767 | 7.1 |
| | DuckDB | 3 | 119,976 | 7 | 1.127 | | |
| | Hyper | 3 | stopped, and not run again | 80 | | | |
| kestrel | feba0023 | 120 | 275,624 | 156 | .027 | .288 | 5.6 |
| | 7e1e6aaf | 20 | 308,590 | 23 | .032 | .250 | 6.2 |
| | f58a84e | 4 | 80,063 | 18 | .033 | 5.852 | 4.3 |
| | DuckDB | 8 | 97,495 | 29 | .417 | | |
| | Hyper | 8 | 56,346 | 51 | .780 | | |
| marts_aside | feba0023 | 2 | 58,109 | 12 | .581 | .238 | 9.5 |
| | DuckDB | 2 | 43,784 | 16 | 2.299 | | |
| | Hyper | 2 | 31,752 | 22 | 1.579 | | |
| reconciliation_aside | feba0023 | 4 | 147,390 | 9 | .202 | .755 | 5.4 |
| | DuckDB | 4 | 110,303 | 13 | .765 | | |
| | Hyper | 4 | 79,644 | 18 | .631 | | |
| wide_aside | feba0023 | 3 | 357,776 | 2 | .247 | .725 | 9.3 |
| | DuckDB | 3 | 111,080 | 8 | 1.131 | | |
| kestrel | feba0023 | 120 | 296,367 | 145 | .024 | .239 | 5.2 |
| | 7e1e6aaf | 20 | 335,726 | 21 | .026 | .186 | 5.2 |
| | f58a84e | 4 | 93,269 | 15 | .037 | 5.628 | 3.9 |
| | DuckDB | 8 | 110,883 | 26 | .419 | | |

The VM's processors waited for the host's for 1, 211 and 17 s in the three rounds of `kestrel`, and for 1 and 32 s in those of the others.
By rounds, the close is 0.94, 0.89 and 0.88 of 7e1e6aaf's, and 2.68, 2.83 and 2.67 times DuckDB's. The goal of 3 by the geometric mean, with no workload under 2, is missed: these four give 1.96.
`marts_aside` is not wholly unseen: its waits were used to judge [fair shares](../fair-shares.md).
Time ran out before Hyper's third close, the third round of the others, and `scattered`, `marts`, `skewed` and `dashboards`.

## From disk: 5036e5d5, seed 194, draw 9194

`scattered`, 100 million events, `--ratio 5`. A peer had six clients; no other number was tried. A shorter run has the first decks of the longer one's deal.

| Disk | System | Decks | Queries an hour | Run | MB a query | KB a request | Short p95 | Writer p95 | Load | Run again |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 2,000 IOPS | 5036e5d5 | 20 | 44,846 | 160 | 25.1 | 157 | .582 | 3.173 | 10.8 | 0 |
| 2,000 IOPS | DuckDB | 4 | 36,576 | 39 | 45.4 | 253 | .665 | | | |
| 150 MB/s | 5036e5d5 | 9 | 29,699 | 109 | 18.1 | 90 | 1.311 | 7.294 | 10.7 | 2 |
| 150 MB/s | DuckDB | 2 | 10,700 | 67 | 50.3 | 243 | 2.936 | | | |
| 2,000 IOPS | Hyper | 1 | stopped | 130 | | | | | | |
| 150 MB/s | Hyper | 1 | stopped | 130 | | | | | | |
| 150 MB/s | 7e1e6aaf | 1 | 6,801 | 52 | 81.3 | 45 | 3.969 | 29.202 | 29.0 | 0 |
| 2,000 IOPS | 7e1e6aaf | 1 | 4,006 | 89 | 80.7 | 45 | 8.974 | 54.252 | 29.2 | 0 |
| 150 MB/s | f58a84e | 1 | 3,710 | 97 | 156.1 | 31 | 55.260 | 96.610 | 24.8 | |
| 2,000 IOPS | f58a84e | 1 | stopped | 252, with its load | | | | | | |
| 2,000 IOPS | 5036e5d5 | 20 | 45,282 | 159 | 25.5 | 161 | .493 | 3.705 | 14.1 | 1 |
| 2,000 IOPS | DuckDB | 4 | 32,753 | 44 | 50.6 | 247 | .795 | | | |
| 150 MB/s | 5036e5d5 | 9 | 27,311 | 118 | 19.7 | 95 | 1.257 | 9.094 | 10.5 | 6 |
| 150 MB/s | DuckDB | 2 | 13,334 | 54 | 40.5 | 262 | 2.205 | | | |
| 2,000 IOPS | 5036e5d5 | 20 | 44,984 | 160 | 25.7 | 161 | .519 | 3.890 | 11.3 | 0 |
| 2,000 IOPS | DuckDB | 4 | 29,554 | 48 | 54.6 | 243 | .700 | | | |
| 150 MB/s | 5036e5d5 | 9 | 27,889 | 116 | 19.3 | 90 | 1.213 | 7.599 | 11.2 | 3 |
| 2,000 IOPS, `--ratio 10` | DuckDB | 3 | 28,364 | 38 | 60.0 | 247 | .998 | | | |

No run of Ledgerline that ended had a wrong or failed answer, a retry, a change of role or a process over its cap. "Run again" counts statements that the server restarted, all because other copies could finish the scan sooner.
DuckDB's first run failed 4 queries for lack of memory. The medians are 1.37 and 2.32 times DuckDB's; against its best runs, 1.23 and 2.09. The goal is 2, and the writer's p95 misses its goal of 2 s in all six runs.
[Runs of under a minute](close-from-disk.md), of an earlier build on another seed and mostly on a restarted cluster, gave up to 62,608 on the first disk and a writer's p95 of 1.3 to 3.9. The cause of the difference was not sought.

The four runs of earlier builds were at the same time, each on its own throttled disk, and the VM's processors waited 2,695 s for the host's during those and Hyper's.
The three that ended were at their disks' limits all the same. f58a84e needs `--scrub-rate=` among the options of `--cold`.
Time ran out before DuckDB's last run, further rounds of the earlier builds, and Ledgerline at `--ratio 10`.

## Deep segments and wide rows from disk: 5296b10e, seed 187, draw 9187

One run each, with `--ratio 5`, of a build from before the last work on joins, loads and the page cache.
The guess was that 400 million events would run at a quarter of the rate of 100 million. The one run that ended was far slower than that, so the time limits ended the other three, and there is no ratio.
DuckDB's first limit includes copying its file to the disk, and Ledgerline's includes the load.

| Data | Disk | System | Decks | Queries an hour | Run | MB a query | KB a request | Short p95 | Writer p95 | Load |
| --- | --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| scattered, 400 million | 2,000 IOPS | DuckDB | 2 | stopped | 220 | | | | | |
| | 150 MB/s | DuckDB | 1 | stopped | 200 | | | | | |
| | 2,000 IOPS | 3 hosts of 1 segment | 4 | stopped | 330 | | | | | |
| | 150 MB/s | 3 hosts of 1 segment | 2 | 3,538 | 203 | 139.9 | 89 | 7.583 | 5.247 | 111.6 |
| wide_aside, 2 million | 2,000 IOPS | Ledgerline | 2 | 6,394 | 93 | 135.6 | 119 | 44.195 | 18.483 | 30.6 |
| | | DuckDB | 2 | 7,192 | 73 | 179.8 | 216 | 2.290 | | |
| | 150 MB/s | Ledgerline | 1 | 8,170 | 36 | 66.3 | 41 | 12.990 | 16.401 | 19.2 |

In the runs that ended, Ledgerline's answers were all right and no role changed. At 400 million, three statements were run again inside the server: two for lack of memory, and one because other copies could finish its scan sooner.
Of DuckDB's 166 wide queries, 20 were not right. The errors that were seen were for lack of memory, and its rate counts only the queries that it answered.
