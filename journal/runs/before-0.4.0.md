# The figures of builds before 0.4.0

These are the tables that the manual published until an independent test measured 0.4.0, with their methods and what was concluded then.
[performance.md](../../docs/performance.md) and [scale.md](../../docs/scale.md) have today's figures, which are lower for 48 machines and for short queries from disk.

## Performance

The measure is [the month-end close](../../bench/README.md): queries an hour from 40 clients, while a writer commits every second. Every answer is compared with DuckDB's.
Ledgerline is well ahead of DuckDB on the cached close, and **less so from disk, or on most queries that it was not tuned on**.

Every figure here is of a build by `cargo build --release`, without TLS, on a VM of 32 AMD EPYC threads. Ledgerline runs mirrored,
on 4 hosts of 2 segments with 256 MiB each, and is loaded anew for each close. The peers are DuckDB 2.0.1 and Hyper 0.0.27579, which have no writer or mirror to serve.
The contenders ran in turn, and a ratio is of medians. [The journal](release-0.3.md) has every run,
and [earlier builds' runs of TPC-H and TPC-DS](speed.md). [scale.md](../../docs/scale.md) covers many machines.

### In memory

These are of commit 4cbdbc3d, the code of 0.3.0, unless another is named. Every answer of Ledgerline was right, and no process passed its cap.
**The runs were short, of 3 to 25 s, and had at most two rounds**, so the ratios are rough.

#### The close

[`kestrel`](../../bench/workloads/kestrel), with 100 million events. We tuned on it.

| System | Queries an hour, by round | Seconds a run | Short queries' p95, ms | The writer's p95, s | Load, s | 0.3.0 over it |
| --- | --- | --- | --- | --- | --- | ---: |
| **Ledgerline 0.3.0** | 324,410; 335,977 | 22; 21 | 27; 26 | 0.29; 0.20 | 5.3; 5.0 | |
| Ledgerline 0.2.2 (7e1e6aaf) | 353,912; 356,668 | 20; 20 | 26; 26 | 0.23; 0.21 | 4.6; 4.7 | **0.93** |
| DuckDB | 113,624; 121,602 | 25; 23 | 385; 380 | | | **2.8** |

**0.3.0 was slower than 0.2.2 in both rounds**, on the same queries.

```sh
cargo build --release && pip install -r bench/requirements.txt
bench/benchmarks/compare.py --dir DIR --seed 196 --draw 9196 kestrel 100000000 target/release/ledgerline:20 duckdb:8
```

The number after each contender is its decks, of 100 queries here.

Hyper and the first baseline (f58a84e) last ran beside commit feba0023, on another seed. That build did 4.6 times Hyper's rate (72,676; 56,346), and 3.2 times the baseline's (96,922; 80,063; 93,269).
Hyper rounds one query's average to six decimals; its rates count those answers too. To run it, install `tableauhyperapi` and add `hyper:8`.

#### Queries that were kept aside

We did not tune on these queries, though we did on others of the same tables. They are the better guide to what to expect of yours: **the geometric mean is 1.8**.
The command is the same but for the workload, its rows and its decks. Where DuckDB ran once, the ratio is of the first round.

| Workload | Million rows | Decks | Ledgerline | DuckDB | Over DuckDB | Hyper, beside feba0023 |
| --- | ---: | ---: | --- | --- | ---: | --- |
| [`marts_aside`](../../bench/workloads/marts_aside): long queries that tools write | 20 | 2 | 68,106; 68,292 | 53,191; 57,431 | 1.2 | 40,951; 31,752 |
| [`reconciliation_aside`](../../bench/workloads/reconciliation_aside): large joins | 20 | 4 | 171,845; 177,536 | 103,456 | 1.7 | 82,264; 79,644 |
| [`wide_aside`](../../bench/workloads/wide_aside): wide rows | 1 | 4 | 396,087 | 129,879 | 3.0 | stopped after 80 s |

On another seed DuckDB ran `reconciliation_aside` at 121,135 and 110,303, which would make that ratio 1.5.
The other workloads of `bench/` were not measured in memory on this release.

### From disk

These are of commit 4cbdbc3d too, on a throttled disk. Each system had a fifth of its files in the page cache, and 2 GiB of its own. Ledgerline had 40 clients and the writer, and DuckDB six clients.
In all twelve runs of Ledgerline, every answer was right, no process passed its cap, no role changed and no statement was run again.
`scattered` on the first disk had the VM to itself. The other three comparisons ran at the same time, each on a disk of its own.

**The writer waits seconds for a busy disk, and short queries of wide rows can wait most of a minute.** [disk.md](../../docs/disk.md) says how the disk is shared.

[`scattered`](../../bench/workloads/scattered) has 100 million events, and we tuned on it. DuckDB ran out of memory in 3 of its 1,200 queries on the first disk.

| Disk | System | Queries an hour, by round | Seconds a run | MB read a query | Short queries' p95, s | The writer's p95, s | 0.3.0 over it |
| --- | --- | --- | --- | --- | --- | --- | ---: |
| 500 MB/s and 2,000 requests a second | **0.3.0** | 52,311; 54,159; 50,352 | 119 to 128 | 26 to 28 | 0.5 to 0.6 | 2.9 to 3.1 | |
| | DuckDB | 29,334; 31,587; 35,307 | 40 to 48 | 48 to 53 | 0.6 to 0.7 | | **1.66** |
| 150 MB/s | **0.3.0** | 27,654; 27,978; 26,484 | 115 to 122 | 19 to 20 | 0.8 to 1.0 | 6.3 to 8.7 | |
| | DuckDB | 13,968; 13,723; 14,191 | 50 to 52 | 37 to 39 | 2.1 to 2.9 | | **1.98** |

`wide_aside` has 2 million rows, and we did not tune on it. DuckDB failed 6 to 12% of the queries of each run, and its rates count only those that it answered. The errors that we saw were for lack of memory.

| Disk | System | Queries an hour, by round | Seconds a run | MB read a query | Short queries' p95, s | The writer's p95, s | 0.3.0 over it |
| --- | --- | --- | --- | --- | --- | --- | ---: |
| 500 MB/s and 2,000 requests a second | **0.3.0** | 7,125; 7,047; 6,936 | 83 to 86 | 134 to 145 | 47 to 55 | 9.5 to 10.7 | |
| | DuckDB | 7,151; 7,121; 6,645 | 75 to 79 | 183 to 199 | 2.4 to 2.7 | | **0.99** |
| 150 MB/s | **0.3.0** | 8,128; 8,510; 8,650 | 69 to 73 | 63 to 67 | 25 to 32 | 7.5 to 12.5 | |
| | DuckDB | 2,593; 2,614; 2,474 | 104 to 113 | 188 to 201 | 7.5 to 8.8 | | **3.3** |

```sh
compare="bench/benchmarks/compare.py --dir DIR --seed 195 --draw 9195"
$compare scattered 100000000 target/release/ledgerline:18 duckdb:4 --cold '--ratio 5 --mbps 500 --iops 2000'
$compare scattered 100000000 target/release/ledgerline:9 duckdb:2 --cold '--ratio 5 --mbps 150'
$compare wide_aside 2000000 target/release/ledgerline:2 duckdb:2 --cold '--ratio 5 --mbps 500 --iops 2000'
$compare wide_aside 2000000 target/release/ledgerline:2 duckdb:1 --cold '--ratio 5 --mbps 150'
```

#### Earlier builds, and deep segments

These ran `scattered` once each, on other seeds. **Deep segments fare worse**, and were not measured again on 0.3.0.

| Build | Million events | Disk | Queries an hour | Seconds | Short queries' p95, s | The writer's p95, s |
| --- | --- | --- | ---: | ---: | ---: | ---: |
| 0.2.2 (7e1e6aaf) | 100 | 2,000 requests a second | 4,006 | 89 | 9.0 | 54 |
| | 100 | 150 MB/s | 6,801 | 52 | 4.0 | 29 |
| The first baseline (f58a84e) | 100 | 150 MB/s | 3,710 | 97 | 55 | 97 |
| 5296b10e | 400, on 3 segments | 150 MB/s | 3,538 | 203 | 7.6 | 5.2 |

So 0.3.0 does about 13 and 4 times the rate of 0.2.2. The baseline was stopped on the first disk after about four minutes, and Hyper on each disk after 130 s, without finishing one deck.
At 400 million, time limits ended DuckDB's runs on both disks, and Ledgerline's on the first. Ledgerline was not measured with a tenth of its data cached.

### In and out

Milliseconds for a table of seven columns at commit 51e053b6, each the best of three in one run of `bench/benchmarks/interfaces.py --rows 1000 1000000`.
PostgreSQL 15 is reached by a local socket, and neither flushes nor mirrors.

| Way | 1,000 rows | PostgreSQL | 1,000,000 rows | PostgreSQL |
| --- | ---: | ---: | ---: | ---: |
| A result, to libpq alone | 3 | 1 | 345 | 588 |
| to psycopg | 5 | 2 | 1,692 | 1,911 |
| to ADBC | 5 | 2 | 1,094 | 1,076 |
| to JDBC, timed once | 18 | | 1,317 | |
| CSV to psql | 38 | 37 | 584 | 829 |
| CSV from psql | 47 | 39 | 1,338 | 1,578 |
| CSV from a file | 12 | 2 | 1,188 | 1,477 |
| A new table by ADBC | 23 | 6 | 1,395 | 1,265 |
| CSV to a file | 7 | | 504 | |
| Parquet to a file; to a folder | 7; 7 | | 479; 116 | |
| Parquet from a file | 12 | | 913 | |
| One prepared look-up by key | 1.6 | 0.1 | 1.7 | 0.2 |

## Scale

Ledgerline gives right answers, under its caps and through failures, on up to 1,000 hosts. It does not scale perfectly:
with data that grows with the cluster, **48 machines have 61% of the rate of 6**. The aim is 85%.

The machines here were VMs, 2 ms or more apart, with TLS. Their speeds differed by up to twice, and their network was tunnels that use the same cores.
A run is 300 queries of [the close](../../bench/README.md) from 40 clients, beside the writer. Every answer of every run was DuckDB's, and none failed.
[The journal](separate-machines.md) has each run, and what was tried.

### On 48 separate machines

Each machine had 2 cores, 8 GiB, 4 segments and 40 million events, so perfect scaling would give both sizes the same rate. The clients had a machine of their own.
These are release builds of 0743f936 and of 0.2.2, which took turns on the same machines. A single figure is the median of three runs.

| | 6 machines | 48 machines | 48 over 6 |
| --- | --- | --- | ---: |
| `kestrel`, queries an hour | 37,379; 36,193; 35,872 | 21,941; 20,416; 22,365 | **61%** |
| with release 0.2.2 | 33,587; 29,988; 33,413 | 17,144; 17,509; 18,517 | 52% |
| `scattered`, queries an hour | 21,978; 21,445; 21,458 | 12,307; 12,514; 13,001 | **58%** |
| For a query of `kestrel`, on each host: Ledgerline's processor seconds | 0.121 | 0.161 | 1.3 |
| the machine's other processor seconds, which include the tunnels' | 0.052 | 0.096 | 1.8 |
| MB sent | 2.2 | 4.1 | 1.9 |
| The median machine's idle share; the busiest's | 11%; 4% | 23%; 5% | |
| A short query's wait in the close: p50, p95 | 0.26, 1.3 s | 0.51, 2.3 s | |
| The writer's median transaction in the close | 1.3 s | 2.2 s | 1.8 |
| Alone, the median of 30: four short queries that touch every segment | 19 to 32 ms | 34 to 51 ms | **1.6 to 1.9** |
| a look-up on one segment | 12 ms | 15 ms | 1.2 |
| the writer's transaction | 252 ms | 553 ms | **2.2** |
| Peak MiB in any run: a segment, a coordinator | 210, 143 | 207, 219 | |

So 48 machines do 1.25 times what they did with 0.2.2, where the aim was twice. The aim for short queries and the writer, 1.5 times as long as on 6, is missed too.
About two thirds of the loss is more work for each query, half of that outside Ledgerline's processes. The rest is idle time, while other machines are full.

```sh
# Once. The machines are m0 to m47. Copy kit/, bench/ and the program to each.
bench/benchmarks/separate.py prepare kit --machines 'm{}' --hosts 48
# On every host's machine, with its own address.
bench/benchmarks/separate_host.py kit --ledgerline ./ledgerline --address m17 --dir /data --record usage-m17.jsonl &
# On the clients' machine. The first close only warms the cluster.
./ledgerline init --config kit/cluster.toml
bench/benchmarks/separate.py load kit --rows 1920000000
bench/benchmarks/separate.py close kit --rows 1920000000 --decks 1 --record warm.jsonl
bench/benchmarks/separate.py close kit --rows 1920000000 --record run.jsonl
bench/benchmarks/separate.py alone kit --rows 1920000000
# Anywhere, later. DuckDB's answers take about ten core-hours, 32 GiB of memory and 13 GB of disk.
bench/benchmarks/separate.py costs run.jsonl --machines usage-*.jsonl
bench/benchmarks/answers.py expect --rows 1920000000 --decks 3 --unstored shipment_event duckdb.pickle
bench/benchmarks/answers.py check run.jsonl --expected duckdb.pickle
```

### Losing a rack

In one run, 48 such machines were put in 6 racks (`prepare --racks 6`), with an optimised build of df6a4050. Each rack in turn was cut off until every segment had two whole copies again.
The close ran throughout, and so did [the recorded clients](../../docs/promises.md), which time the outage. No answer was wrong, and no commit was lost. The aim is 15 s.

| Rack, in the order lost | r5 | r0 | r1 | r2 | r3 | r4 |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| It had the leader | | yes | yes | yes | | |
| Seconds without a read | 2.3 | 2.4 | 2.4 | 2.3 | 2.0 | 1.8 |
| without a commit | 3.8 | 5.9 | 4.3 | 4.7 | 4.6 | 4.4 |
| until two whole copies, at most | 35 | 40 | 43 | 44 | 38 | 37 |
| from its return until every role was at home | 14 | 12 | 20 | 80 | 23 | 30 |

A [rebuild gives way](../../docs/growth.md#rebuilding-a-copy) to statements. And on a coordinator's host with more primaries than cores, query threads run at a `nice` of 10, so other programs there get most of the time that they ask for.
[Earlier builds](../rebuilding-gives-way.md) missed the aim in three runs.

### On hundreds of machines

Each machine had one core and 4 GiB, but the coordinators' three had eight. There were 240 million events in all, so these runs show the fixed cost of a query.
During the close one machine was lost, and then the leader's lost its power. The recorded clients found no promise broken.
**No more than 500 machines could be had**, so the 1,000 hosts ran two to a machine.

| | 192 hosts of 4 segments | 500 hosts of 1 | 1,000 hosts of 1 |
| --- | --- | --- | --- |
| Machines | 192 | 500 | 500 |
| Release build of | 124d661f | 0743f936 | 0743f936 |
| Queries an hour | 53,496; 58,681; 55,462; 56,346 | 165,322 | 91,037 |
| The writer's median transaction | 3.8 s | 1.4 s | 2.0 s |
| The coordinators' processor seconds for a query | 0.059 | 0.021 | 0.041 |
| The median machine's idle share | 35% | 60% | 52% |
| A machine lost: seconds without a read, a commit | 2.2, 4.3 | 1.3, 2.5 | 2.6, 5.0 |
| The leader's lost | 2.9, 5.6 | 3.8, 5.6 | 3.8, 8.9 |
| Peak MiB: a segment, a coordinator | 118, 426 | 143, 368 | 123, 454 |

At 1,000 hosts the leader's process used 0.85 of a core, so it was not yet the limit. The busiest machines of one core were 88% busy, mostly outside Ledgerline's processes, and every query waits for them.

### Round trips

A short query on every segment takes about 2.6 round trips on 6 hosts and 3.4 on 48. The close's writer takes 43 to 54, and 51 to 62. A segment that has not been asked for five minutes costs about eight more.

### When a host fails in a long query

The query goes on from [what it has kept](../../docs/architecture.md#stages). These three-way joins took 40 to 80 s, on four hosts of a busy machine, by `bench/robustness/lost_work.py --copy-cores 0.1`. Each figure is one run.

| Join | Time, if a host is killed at 80% | Processor time, with no failure |
| --- | --- | --- |
| One table eight times the others (`many_probes`) | 1.3 times | 11% more |
| Three equal tables (`large_builds`) | 2.0 times, and 1.4 at 95% | 11 to 44% more |
| The same, with more work after the joins (`join_and_text`) | 1.5 times, and 1.7 at 95% | 10% more |

A query that is forecast to take under half a minute keeps no join's work. Mirrored stages take temporary disk on both copies, which `temp_file_limit` does not count. If a disk fills, the query starts again without them.

### Limits

- **The leader's work grows with the cluster.** A query cost it twice as much on 1,000 hosts as on 500. A commit costs it a call to every primary that was written, and it calls every copy twice a second. Give the coordinators' machines more cores than the others.
- One segment builds a [packed table](../../docs/architecture.md#in-a-large-cluster) while the others wait. Alone, `revenue_rollup` takes 0.12 s on 6 machines and 0.32 s on 48.
- Above 256 hosts only neighbours probe each other. A cut between two other hosts is found once queries have failed to connect across it, which has not been tried at that size.
- **No segment has held hundreds of gigabytes.** One with as many files as 417 GB takes, but short ones, [stays within its cap](../deep-segments.md). No wait above says what an analyst would see at that size; see [the figures from disk](#from-disk).
- A copy is [rebuilt](../../docs/growth.md#rebuilding-a-copy) from one peer, at up to 400 MiB/s by default, so 417 GB takes at least 17 minutes. On busy machines it takes longer, since it gives way to statements.
- Failover does not grow with a segment's files, but does with its deleted rows.
- Loads are quickest with files on every host.
