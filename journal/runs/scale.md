# Runs at scale, up to release 0.2

These are of six builds. [docs/scale.md](../../docs/scale.md) has the figures of today.

Kestrel's cluster is 48 hosts of 4 segments. Ledgerline runs at that shape with right answers, under its caps and through
failures, but **it misses its target for scaling**: with data growing with the cluster, 48 hosts have about 70% of the efficiency of 6 on one machine,
where the aim is 90%. On separate machines they had 58%, with an older build.

**We could not get 48 machines, let alone 250 or 1,000.** The most was 12 VMs of 8 cores and 32 GiB, and one for the clients. So several hosts
share each VM, each started by its own `ledgerline host` from one file, with passwords and TLS. A twelfth of their traffic stays inside a machine.
The rest goes through tunnels that take about a fifth of the busy cores, and the VMs' speeds vary.

![Throughput, messages and recovery. Bars are medians, dots are runs.](scale.svg)

## Measured

### 48 hosts on one machine

With 100 million events the close gives 90,200 queries an hour on 32 cores, with 0 wrong and 0 failed, also for `dozen_joins` alone. It starts
in seconds and idles at 0.75 of a core. The skewed join gives the busiest segment 1.36 times its share, where a plain hash gives 58. Sockets, threads and
buffers do not grow with the queries, and a query on one key goes to one segment. [The journal](../many-segments.md) has the design and the rest.

```sh
cargo build --release && pip install -r bench/requirements.txt
bench/benchmarks/close.py --hosts 48 --segments-per-host 4 --via sql --dir wide      # the close
target/release/ledgerline up --dir wide --detach && bench/benchmarks/wide.py --dir wide
```

### 6 hosts against 48, on one machine

All 32 cores served 6 hosts of 4 segments with 60 million events, and then 48 with 480 million, with 40 clients and the writer. Efficiency is eight times the second's queries an hour, as a
share of the first's. **The aims were 90%, and twice the speed of 2ae11d2. Both are missed.** The answers of these runs were not checked, and the machine's speed drifts by up to a quarter.

| Queries an hour | Build | 6 hosts | 48 hosts | Efficiency |
| --- | --- | --- | --- | --- |
| `kestrel` | 2ae11d2 | | 19,953; 22,688; 25,284 | |
| | 59d00608, alternating with that | 331,993; 299,779; 378,094 | 21,402; 24,958; 30,750 | 52; 67; 65% |
| | with [packed tables](../scaling-further.md), later and by itself | 379,672 | 33,972; 31,718 | 72; 67% |
| | with smaller packed tables and filters too, and thin LTO, which is not the default | 430,292 | 38,554 | 72% |
| `scattered` | 59d00608 | 184,651; 227,731; 270,447 | 18,692; 20,355; 20,347 | 81; 72; 60% |
| | with packed tables | 315,570 | 26,087 | 66% |

This is what each query cost one segment in those first runs with packed tables, by itself and less idling. With perfect scaling, both sizes would cost the same. `scale.py --each 1` prints such a table.

| Processor milliseconds | Weight | `kestrel`, 6 hosts | 48 | `scattered`, 6 hosts | 48 |
| --- | ---: | ---: | ---: | ---: | ---: |
| The five short queries | 60 | 1.4 | 1.5 | 1.5 | 1.6 |
| `on_time_by_route` | 6 | 4.4 | 4.5 | 8.7 | 8.9 |
| `revenue_rollup` | 6 | 6.5 | 10.3 | 5.1 | 9.1 |
| `top_shipper_trend` | 4 | 13.7 | 15.5 | 11.8 | 14.5 |
| `customer_reach` | 4 | 13.0 | 23.6 | 12.0 | 21.3 |
| `dozen_joins` | 6 | 19.5 | 30.5 | 28.0 | 39.4 |
| `history_by_industry` | 4 | 44.7 | 52.2 | 41.9 | 68.5 |
| `unbilled_deliveries` | 2 | 37.5 | 76.5 | 50.6 | 85.0 |
| `contract_accrual` | 2 | 42.7 | 64.1 | 41.9 | 63.3 |
| `receivables_aging` | 2 | 71.6 | 92.7 | 94.0 | 153.3 |
| `dwell_time` | 2 | 77.9 | 90.1 | 150.1 | 246.8 |
| `rebate_threshold` | 2 | 97.0 | 150.0 | 82.6 | 138.8 |
| The mean, by weight | | 12.1 | 16.7 | 14.5 | 22.3 |
| The mean in the close | | 12.1 | 17.5 | 14.6 | 23.0 |

The writer's slowest transaction took under 1 s on 6 hosts, and 4 to 8 s on 48, where each of its statements waits for 192 processes to get a core. With 10 cores for the 48 hosts it took up to 36 s.

The next figures are of 59d00608.

| Medians, for `kestrel` | 6 hosts | 48 hosts |
| --- | --- | --- |
| A query: processor seconds for each host | 0.054 | 0.095 |
| megabytes sent for each host | 1.1 | 3.9 |
| messages for each host | 118 | 209 |
| the leader's milliseconds, less its idling | 8.7 | 16.2 |
| A commit on every segment: the leader's milliseconds | 10.8 | 30.7 |
| An idle host, each second: messages | 90 | 103 |
| milliseconds, just after a run (the range) | 28 to 45 | 15 to 52 |

So an idle host's work is about flat, and the leader's is not: for eight times the hosts it doubles for a query, and triples for a commit on
every segment. A commit on one segment cost it 4 to 6 ms at either size, on a VM of 8 cores. The leader still calls every copy twice a second, which takes 8% of a core at 48 hosts.

On that VM, 48 hosts with 120 million events of `scattered` gave only right answers. So they did for a deck with **20 million shippers, 160 million contracts and 200 million
consignees** beside 60 million events, where no primary passed 100 MiB. With 48 million events, one host was killed and another paused for 8 s during the close: 0 wrong and 0 failed,
though one of the writer's transactions took 47 s. Those runs were before packed tables. With them, six joins at once, each forced to a packed table of
20 million shippers, were right on 6 hosts, and no primary passed 145 MiB. Plans for 20 billion events were checked from statistics alone. In them the shippers' table is packed, and consignees are redistributed.

```sh
bench/benchmarks/scale.py --workload bench/workloads/kestrel
cp -r bench/workloads/scattered giants && sed -i -E 's#\$\{rows\} / 1000\b#20000000#; s#\$\{rows\} / 100\b#200000000#' giants/data.sql
bench/benchmarks/close.py --hosts 48 --segments-per-host 4 --via sql --workload giants --rows 60000000 --decks 1 --seed 57
```

[The journal](../scaling-further.md) says where the rest goes, and why 90% looks out of reach on one machine.

### Uneven hosts

8 hosts of 4 segments had four cores each and 240 million events. This is **one run** of 400 queries for each case, with thin LTO, and its answers were not checked. No process passed 172 MiB.

| | Queries an hour | Of even | The aim |
| --- | ---: | ---: | ---: |
| Even | 102,915 | | |
| One host on half its cores | 90,862 | 88% | 88% |
| One dead, during its backfill, which ended before the run did | 85,726 | 83% | 80% |
| One dead | 93,112 | 90% | 85% |

The last is above the 88% that seven hosts of eight allow, so the noise is at least 3 points. The even cluster also left 8% of its cores idle.

```sh
bench/benchmarks/uneven.py --via sql --decks 4 --switches on --backfill-rate 8MiB
```

### A small page cache

8 hosts of 4 segments had a core each and 40 million events. A script dropped each host's cached pages at random, ten times a second, down to a quarter of what its primaries store.
These are single runs of 200 queries on a busy machine, whose virtual disk is far quicker than a real one, so trust the bytes more than the rates.

| | Queries an hour | with a quarter cached | Processor seconds | with a quarter cached | MB read for each query |
| --- | ---: | ---: | ---: | ---: | ---: |
| Primaries only | 100,844 | 77,663 | 39 | 54 | 23 |
| With mirror reads | 109,549 | 100,156 | 44 | 50 | 18 |

Mirrors did 7% of the work there, and that read no more from the disk. A slow or dead host was not tried with a small cache.

```sh
bench/benchmarks/uneven.py --dir on-a-disk --rows 40000000 --via sql --decks 2 --cases even --page-cache 0.25
```

### 48 hosts and 2 billion events

Four hosts to a VM, so two cores each. The 6 hosts had a VM each, with all but two cores switched off. Each run is 300 queries from 40 clients, beside
the writer and 260 idle sessions. Every answer was DuckDB's. The builds are 98cb9ba, 2973640 and e5a0e20 for the three runs of 48, and the last for those of 6.

| | 6 hosts, 250 million events | 48 hosts, 2 billion |
| --- | --- | --- |
| Queries an hour | 23,516; 24,417; 23,473 | 13,877; 13,664; 13,102 |
| Short queries' wait: p50, p95 | 0.14, 1.4 s | 0.21, 1.4 s |
| Medium | 3.7, 29 s | 18, 41 s |
| Heavy | 22, 30 s | 28, 45 s |
| The writer's p95 | 1.1 s | 2.9 s |
| Sent by each host | 20 MB/s | 24 MB/s |
| Peak memory: primary, mirror, host | | 206, 26, 17 MiB |
| leader, standby | | 114, 32 MiB |
| The leader's processor | | about 0.2 of a core |

Waits are medians of the runs, and a mirror that had been a primary keeps that peak. In the first run of 48, two of the writer's batches failed with `53200`; [that is fixed](../scaling-out.md). Nothing failed after it.

**Loading** 9.3 GB of CSV from the hosts' own folders, mirrored, while the close ran: **260 MB/s** with files on all 48 hosts, which left the close
11,811 queries an hour. With the files on only 12 of the hosts it was 115 MB/s, short of the 140 that 3 TB in six hours takes.

**Failures** at that load, one at a time. `bench/robustness/promises` recorded through one of each, and found no promise broken. The close had 0 wrong and 0 failed.

| | No reads | No commits | Two whole copies again | Queries an hour, 20 to 55 s into the run | and in all |
| --- | --- | --- | --- | --- | --- |
| a host killed, 17 s in | 4.9 s | 5.8 s | 25 s | 12,857 | 9,021 |
| the leader's host killed, 17 s in | 6.8; 8.1 s | 7.0; 8.9 s | 18; 23 s | 6,069 | 9,847 |
| a mirror's flushes take 3 s each | 2.1 s | 3.0 s | 9 s | 12,137 | 10,415 |

Those runs had the checker's clients or a prober beside the close. Every query under way starts over when a primary is lost, which a run of two minutes feels. A host that
came back after 40 s had its roles again within 5 s. These hosts were killed as processes; [whole machines](../failover-on-separate-machines.md) were lost on a cluster of eight.

```sh
bench/workloads/closebench.py load run --dsn "$DSN" --via sql --rows 2000000000 --seed 142 --draw 742 --decks 3 --idle-sessions 260 --record run.jsonl
bench/benchmarks/answers.py expect --rows 2000000000 --seed 142 --draw 742 --decks 3 --unstored shipment_event duckdb.pickle
bench/benchmarks/answers.py check run.jsonl --expected duckdb.pickle
```

### Beyond 48

Hosts of one segment, on the same 12 VMs, with 250 million events. One run each.

| Hosts | Cores each | Until a commit | Load | The close, 40 clients | A commit on every segment | A host killed: no reads, no commits |
| --- | --- | --- | --- | --- | --- | --- |
| 250 | 0.38 | 6 s | 10 s | right; 62,856 an hour | 41 ms | 4.9, 8.7 s |
| 500 | 0.19 | 6 s | 18 s | right; 24,840 an hour | 77 ms | 8.9, 11.6 s; then 11.8, 12.2 s more |
| 1,000 | 0.10 | 13 s | 20 s | **did not finish** | | |

**The largest that worked was 500.** At 250 and 500, a redistribution at full width and the skewed join passed `bench/benchmarks/wide.py`, no copy passed 98 MiB, and the
leader reached 112. Short queries waited 2 and 4 s at the median. When a host was killed at 500, three live primaries were given up too.

At 1,000 each query of the close ran alone, in up to 2.3 s (answers not checked). Under 40 clients, copies that were alive were given up as silent, dozens a minute. Each change
restarted every query, and some segments were refused with `57P03`. Half a minute after the clients stopped, all were whole and no row was missing. We
think that 250 processes on 8 cores starve heartbeats, which 1,000 machines would not do, but have not shown it. `ledgerline status` also gives up on
hosts too soon there, and calls them down. It did so for a few at 250, under load.

These runs were before [failure detection adapted](../slow-or-dead.md), and have not been repeated. `bench/robustness/starvation.py --hosts 1000 --segments-per-host 1 --lose-host 5` is meant for that, and is itself untried.

### What 80 TB implies

[The journal](../deep-segments.md) has these. A segment with the 9,000 files of 417 GB, 2,000 tables and 20 million deletes restarts in 0.7 s and peaks at
138 MiB; its files were short. Logs and memory level off over 365 nightly loads and 400,000 commits.

On three VMs whose page cache was squeezed to about half of their primaries' 1.5 GB, each read 3.5 to 4.9 GB from its disk, and the close was right at 28,249 queries an hour against 34,083.
Short queries' p95 went from 0.3 to 1.6 s. That was before scans read ahead by column.

## Extrapolated, not measured

- A segment here held 0.23 GB. At 417 GB it holds 1,800 times as much, and reads it from disk. No wait above says what an analyst would see then.
- Rebuilding a copy of 417 GB at the default 100 MiB/s takes 70 minutes. Commits go on meanwhile.
- Failover did not grow with the files (4.3 s at 9,000), but does with deleted rows: 7 s at 400 million in a segment.
- A night's 3 TB at 260 MB/s takes 3.2 hours, with files on every host.
- Above 256 hosts only neighbours probe each other. A cut between two other hosts is found only once queries' dials have failed on it, which has been tried on four hosts and not at that size.
