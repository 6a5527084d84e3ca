# The figures of release 0.4.0

An independent test measured these figures on release 0.4.0, on one machine. Each is of one run unless it says otherwise.
The commands show how to take the same kind of measurement, but that test's seeds, drivers and own workloads are not in this repository.
[scale.md](../../docs/scale.md) covers many machines, and [the journal](before-0.4.0.md) has earlier builds and the rates of drivers and exports.

## In memory

### The close

Each figure is Ledgerline's queries an hour over those of DuckDB or Hyper, whichever did better, in three alternating runs.

| Workload | Tuned on | Over the better peer |
| --- | --- | ---: |
| [`kestrel`](../../bench/workloads/kestrel) | Yes | 2.9 |
| [`scattered`](../../bench/workloads/scattered) | Yes | 2.5 |
| Long queries that tools write | No | 1.03 |
| Large joins | No | 1.08 |
| Heavy skew | No | 1.16 |
| Dashboards | No | 1.8 |
| Wide rows | No | 5.3 |

The five workloads that we have never seen are the better guide to yours. **Their geometric mean is 1.64.**
A sixth, newer one ran at 0.92 times DuckDB's rate: most of its queries are quicker alone, but its largest join is slower.

### Public suites

These are processor seconds, summed over a suite's queries, each run alone. All 177 answers were right.

| Suite | Ledgerline | DuckDB | Hyper | ClickHouse | Queries at over twice the best peer |
| --- | ---: | ---: | ---: | ---: | ---: |
| TPC-H, scale 10 | 18 | 27 | 53 | | 0 of 22 |
| TPC-DS, scale 10 | 108 | 118 | 310 | | 10 of 99 |
| Star schema | 5.6 | 9.8 | 10.8 | 19 | 3 of 13 |
| ClickBench's queries, on 20 million made-up rows | 102 | 60 | 83 | 45 | 22 of 43 |

`SELECT 1` costs 0.5 ms of processor time, a look-up 1.4 ms, and an insert into a table with a key 8 ms. Preparing them gains nothing.

## From disk

Here a fifth of the data fits in the page cache, and the disk is throttled. DuckDB has six clients, and 2 GiB that it also uses as a cache.

```sh
bench/benchmarks/compare.py --dir DIR scattered 100000000 target/release/ledgerline:9 duckdb:2 --cold '--ratio 5 --mbps 150'
```

For the disk of 2,000 requests a second, give `--mbps 500 --iops 2000`.

| Workload | Disk | Rate over DuckDB's | MB read a query; DuckDB's | Short queries' p95, s; DuckDB's |
| --- | --- | ---: | --- | --- |
| `scattered` | 2,000 IOPS | (disturbed) | 28; 54 | 1.8; 1.0 |
| | 150 MB/s | 1.2 | 30; 36 | 1.5; 2.2 |
| Long queries that tools write | 2,000 IOPS | **0.50** | 202; 65 | **67**; 0.7 |
| | 150 MB/s | **0.43** | 132; 57 | **18**; 1.5 |
| Wide rows | 2,000 IOPS | 1.4 | 135; 205 | **28**; 5 |
| | 150 MB/s | 1.5 | 148; 196 | **69**; 13 |

The writer's p95 on `scattered` was 4 to 7 s. Nine queries of wide rows were run again for want of memory. [disk.md](../../docs/disk.md) says how the disk is shared.

Our own runs of later builds show that [the ratio depends on the size](../convoys-and-staging.md#the-ratio-to-duckdb-depends-on-the-size):

| Our rate over DuckDB's | DuckDB reads 9 to 31 MB a query | It reads 79 to 118 |
| --- | --- | --- |
| `marts`, 150 MB/s | 0.72 at 5 million rows\* | 2.9 to 4.3 at 10 million |
| `marts`, 2,000 IOPS | | 1.4 to 3.0 at 10 million |
| `wide`, 150 MB/s | 0.43 at 600,000\* | 3.5 at 1.5 million |

\* An earlier build, on two segments. On eight, at the larger sizes, it did 2.2 to 2.4.

## Beside a pipeline

The test's own driver ran `scattered` while a pipeline's batches changed 85,000 rows each.
These runs had 50 million events and 12 shared cores. Runs of the same command differed by up to 28%.

| Batches | Queries an hour | DuckDB's | A batch's median; p95, s |
| --- | ---: | ---: | --- |
| None | 252,000 | 108,000 | 0.3; 0.5 for a batch alone |
| One every 10 s | 256,000 | 106,000 | 0.9; 8.8 |
| Back to back, two runs | 203,000 and 214,000 | 103,000 | 1.1; 4 to 8 |
| Every 10 s, with four fifths of the queries repeated, two runs | 216,000 and 276,000 | 102,000 | 0.8 to 1.5; 6 to 10 |
