# Headline figures, up to release 0.2


The [month-end close](../../bench/README.md) is 40 analysts querying 100 million freight events while a writer commits every
second. Ledgerline runs it mirrored, on 8 segments of 256 MiB each. DuckDB runs it on the same machine (32 AMD EPYC
threads) with 64 GiB and no writer. Every answer of Ledgerline's is checked.

![Queries an hour and peak memory, beside DuckDB and our first working commit. Bars are medians, dots are runs.](speed.svg)

| | Ledgerline | DuckDB |
| --- | ---: | ---: |
| **The close, queries an hour** | **248,322** | 105,516 |
| Short queries' wait, p95 | 0.044 s | 0.361 s |
| All queries' wait, p99 | 5.1 s | 10.4 s |
| The writer's wait, p95 | 0.32 s | |
| Peak memory, all processes together | 1.9 GiB | 17.0 GiB |
| One query alone, geometric mean | 26 ms | 66 ms |
| Loading by one COPY stream, mirrored | 443 MB/s | |
| A second workload, of text and sparse keys, queries an hour | 55,970 | 38,663 |
| A third, of a bank's postings, queries an hour | 172,421 | 55,784 |
| TPC-H at scale 10, 22 queries | 1.4 s | 2.1 s |
| TPC-DS at scale 1, 99 queries | 2.5 s | 3.7 s |

These are medians of three alternating runs of `e5a0e20`, without TLS; the chart's baseline was measured earlier. The machine is
virtual and its speed varies: DuckDB has done 134,000 on its best day, and against that our lead is 1.85 times, not 2.35.
The close's figure is extrapolated from 1,000 queries, which take some 15 seconds. Ledgerline was tuned on these workloads, so expect
less on yours: an independent measurement of `2ae11d2` found 0.5 to 1.1 times DuckDB on four workloads that we have not seen, and has not been repeated. The TPC rows sum each query's best of three and are not
audited results, and we lose on some of their queries: TPC-H 1, and TPC-DS 23 and 95, take about twice DuckDB's time.

A later build, `5238504a`, gave these medians of three alternating runs, each of under two minutes:

| Queries an hour, with 40 clients | Ledgerline | Compared with | Ratio |
| --- | ---: | ---: | ---: |
| The close | 330,987 | `2ae11d2`: 238,822 | 1.39 |
| The close with [scattered keys](../../bench/workloads/scattered) | 267,658 | DuckDB: 120,547 | 2.22 |
| A reconciliation of large tables, off their distribution keys | 130,498 | DuckDB: 64,370 | 2.03 |
| Its queries that were kept aside from tuning | 115,103 | DuckDB: 83,046 | 1.39 |

On wide rows, 17 of 18 queries that were kept aside take at most 1.1 times DuckDB's processor time, and one takes 4 times. JSON takes 1.8 times.
48 hosts [have about 70%](scale.md) of the efficiency of 6, as modelled on one machine. [journal/speed.md](../speed.md) has the runs and their commands.

```sh
cargo build --release && pip install -r bench/requirements.txt
bench/benchmarks/close.py --idle-sessions 260 --seed 154 --draw 754
bench/workloads/closebench.py run check --dsn duckdb --duckdb-memory 64GiB --rows 100000000 --seed 154 --draw 754
# To both: add `--clients 1 --each-once --decks 3` for a query alone, or for the other workloads
# `--via sql --decks 2` with `--workload bench/workloads/bazaar --rows 50000000` or `--workload bench/workloads/thaler --rows 30000000`.
bench/benchmarks/tpc.py tpch --scale 10 && bench/benchmarks/tpc.py tpcds
```
