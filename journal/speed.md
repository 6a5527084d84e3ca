# Speed: the baseline and the results

The number is correct queries an hour on the close: 100 million rows, 40 clients, the writer on, 4 hosts x 2 segments
of 256 MiB. The yardstick is DuckDB with 64 GiB on the same machine. The baseline is `f58a84e`, the
first commit that passed that run.

Everything here ran on a virtual machine with 32 AMD EPYC threads and 125 GiB, clients included. Its host has other
tenants, so "lost" gives the processor seconds that it spent waiting for them. Commands need `cargo build --release` and
`pip install -r bench/requirements.txt`. Waits are in seconds, and memory is VmHWM in MiB.

## The targets (`e5a0e20`)

Each figure is the median of three alternating runs. All but TPC's, whose data is fixed, used new seeds and draws.

| Target | Measured | |
| --- | --- | --- |
| Throughput of 1.0 x DuckDB's | 248,322 against 105,516: 2.35 x | met |
| The long-term goal of 2 x | at least 2.07 x in each of six rounds, but 1.85 x DuckDB's best day | in these rounds |
| Short queries' p95 no more than DuckDB's | 0.044 against 0.361 | met |
| p99 of all within 2 x DuckDB's | 5.15 against 10.39 | met |
| The writer's p95 under a second | 0.320 | met |
| All processes' peak memory | 1,919 against 17,433 | |
| A query alone within 2 x DuckDB's | 25.7 ms against 65.6: 0.39 x | met |
| TPC-H at scale 10 within 3 x, no query over 20 x | 1.43 s against 2.14; the worst is 2.1 x | met |
| TPC-DS at scale 1, the same | 2.52 s against 3.67; the worst is 2.1 x | met |
| One COPY stream at 300 MB/s | 443 MB/s | met |
| At most 2.5 GB a copy | 2.2 GB (4.41 GB for the whole cluster's folder) | met |

Loading from files is in [loading.md](loading.md), and the cost of TLS in [members-and-tls.md](members-and-tls.md). Neither was
measured again, and all runs here are without TLS.

## The close

```sh
bench/benchmarks/close.py --idle-sessions 260 --seed 154 --draw 754     # the draw is always the seed plus 600
bench/workloads/closebench.py run check --dsn duckdb --duckdb-memory 64GiB --rows 100000000 --seed 154 --draw 754
```

To save time, the answers were checked against the rows that DuckDB returned in a timed run of the same queries, and not by
asking it again. That run is "DuckDB, keeping its rows". Every run of Ledgerline had 0 wrong, 0 failed and no retries, and no process
went over its cap or restarted. DuckDB has no writer, mirror or socket to serve, and its memory includes its clients'.

### Beside `8d412da`, from before roles, the catalogs and the system views

| Seed | System | Queries/hour | Short p95 | All p99 | Writer p95 | Worst primary | All processes |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 151 | `8d412da` | 195,090 | 0.043 | 5.30 | 0.315 | 214 | 1,946 |
| 151 | Ledgerline | 250,556 | 0.050 | 4.81 | 0.373 | 199 | 1,905 |
| 151 | DuckDB, keeping its rows | 105,041 | 0.363 | 9.62 | | | 17,149 |
| 152 | `8d412da` | 214,258 | 0.042 | 4.58 | 0.893 | 222 | 1,912 |
| 152 | Ledgerline | 255,618 | 0.048 | 4.75 | 0.392 | 200 | 1,910 |
| 152 | DuckDB, keeping its rows | 101,103 | 0.418 | 10.39 | | | 18,087 |
| 153 | `8d412da` | 207,281 | 0.042 | 5.61 | 0.319 | 202 | 1,876 |
| 153 | Ledgerline | 261,268 | 0.049 | 4.67 | 0.304 | 194 | 1,877 |
| 153 | DuckDB, keeping its rows | 102,369 | 0.333 | 9.72 | | | 17,288 |
| median | **`8d412da`** | **207,281** | 0.042 | 5.30 | 0.319 | 214 | 1,912 |
| median | **Ledgerline** | **255,618** | 0.049 | 4.75 | 0.373 | 199 | 1,905 |
| median | **DuckDB, keeping its rows** | **102,369** | 0.363 | 9.72 | | | 17,288 |

The close is 1.23 x as fast as it was, and no slower in any round. Short queries' p95 is **worse** in all three, by about 6 ms.
The coordinator's peak rose from 63 MiB to 80. COPY took its 10,098 MB at 462, 508 and 472 MB/s before, and at 489, 480 and 479 now.
The rounds lost 31, 26 and 22 s, loading included.

### Once more, because DuckDB seemed slow

DuckDB had done 124,424 [before](#earlier-runs), so we suspected that keeping its rows had slowed it. These rounds, on a fresh machine,
ran it both ways. They are the ones in the README and the table of targets, since they include the unchanged command and give the smaller lead.

| Seed | System | Queries/hour | Short p95 | All p99 | Writer p95 | Worst primary | All processes |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 154 | Ledgerline | 221,943 | 0.055 | 6.07 | 0.320 | 204 | 1,915 |
| 154 | DuckDB | 95,719 | 0.415 | 10.60 | | | 18,047 |
| 154 | DuckDB, keeping its rows | 100,868 | 0.377 | 10.16 | | | 17,851 |
| 155 | Ledgerline | 248,322 | 0.044 | 5.15 | 0.337 | 198 | 1,919 |
| 155 | DuckDB | 105,516 | 0.361 | 10.39 | | | 17,003 |
| 155 | DuckDB, keeping its rows | 119,772 | 0.339 | 8.44 | | | 17,459 |
| 156 | Ledgerline | 271,171 | 0.042 | 5.00 | 0.283 | 203 | 1,940 |
| 156 | DuckDB | 120,973 | 0.356 | 8.81 | | | 17,433 |
| 156 | DuckDB, keeping its rows | 113,005 | 0.399 | 9.22 | | | 18,360 |
| median | **Ledgerline** | **248,322** | 0.044 | 5.15 | 0.320 | 203 | 1,919 |
| median | **DuckDB** | **105,516** | 0.361 | 10.39 | | | 17,433 |
| median | **DuckDB, keeping its rows** | **113,005** | 0.377 | 9.22 | | | 17,851 |

Keeping the rows made no difference that we can see. The host did: the rounds lost 127, 21 and 3 s, and both systems sped up as that fell.
It may not be the whole reason, since `8d412da` was 10% below the 230,084 of its earlier runs (which were loaded by SQL, not COPY) and DuckDB 18% below its own.
Against DuckDB's 124,424 the lead would be 2.0 x, and against the 134,000 of its best day 1.85 x.
COPY ran at 417, 443 and 522 MB/s, and the coordinator peaked at 81 MiB.

## A query alone

`--clients 1 --each-once --decks 3` with draws 761 to 763, after the close in the rounds of seeds 151 to 153. The geometric mean of the 16 queries'
median waits was 25.7, 27.4 and 24.1 ms, and DuckDB's 65.6, 71.2 and 62.7. Every answer was right. Medians in milliseconds:

| Query | Ledgerline | DuckDB | Query | Ledgerline | DuckDB |
| --- | ---: | ---: | --- | ---: | ---: |
| carrier_scorecard | 7 | 16 | receivables_aging | 111 | 171 |
| contract_accrual | 93 | 1,429 | revenue_rollup | 14 | 33 |
| customer_reach | **52** | 51 | shipper_fortnight | 5 | 10 |
| dozen_joins | 55 | 135 | shipper_statement | 4 | 8 |
| dwell_time | 105 | 612 | slow_facilities | 5 | 11 |
| history_by_industry | 58 | 202 | top_shipper_trend | 35 | 83 |
| on_time_by_route | 12 | 38 | track_shipment | 3 | 6 |
| rebate_threshold | 215 | 334 | unbilled_deliveries | 67 | 176 |

## TPC-H and TPC-DS

`bench/benchmarks/tpc.py tpch --scale 10` and `bench/benchmarks/tpc.py tpcds`, three times on data loaded once. In a run, a query's time is its best of three.
Every answer was right each time, by DuckDB for TPC-H and by PostgreSQL's cached answers for TPC-DS, and every cap held.
The rounds lost 159 s (with the loading), 20 s and 14 s.

| Suite | Round | Total s | DuckDB | Ratios' geometric mean | Worst ratios | Worst primary |
| --- | --- | ---: | ---: | ---: | --- | ---: |
| TPC-H | 1 | 1.56 | 2.48 | 0.57 | query 1: 2.0; 13: 1.1 | 156 |
| TPC-H | 2 | 1.43 | 2.14 | 0.62 | query 1: 2.1; 11: 1.0 | 139 |
| TPC-H | 3 | 1.43 | 2.08 | 0.63 | query 1: 2.1; 16: 1.2 | 144 |
| TPC-DS | 1 | 2.52 | 3.67 | 0.64 | query 23: 2.0; 95: 1.8 | 73 |
| TPC-DS | 2 | 2.60 | 3.83 | 0.64 | query 95: 2.1; 23: 1.6 | 69 |
| TPC-DS | 3 | 2.51 | 3.65 | 0.64 | query 95: 2.3; 23: 2.0 | 73 |

## The second and third workloads

The close's commands with `--via sql --decks 2` and no idle sessions. DuckDB kept its rows. All answers were right, every cap held,
and no round lost as much as 3 s. First [text and sparse keys](text-keys.md), `--workload bench/workloads/bazaar --rows 50000000`:

| Seed | System | Queries/hour | Short p95 | All p99 | Writer p95 | Worst primary | All processes |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 151 | Ledgerline | 55,970 | 0.217 | 10.00 | 0.205 | 204 | 1,916 |
| 151 | DuckDB | 24,368 | 1.095 | 26.38 | | | 32,160 |
| 152 | Ledgerline | 52,349 | 0.200 | 11.05 | 0.185 | 201 | 1,913 |
| 152 | DuckDB | 38,663 | 0.550 | 14.12 | | | 30,156 |
| 153 | Ledgerline | 56,687 | 0.208 | 10.54 | 0.183 | 202 | 1,911 |
| 153 | DuckDB | 38,804 | 0.448 | 15.88 | | | 36,619 |
| median | **Ledgerline** | **55,970** | 0.208 | 10.54 | 0.185 | 202 | 1,913 |
| median | **DuckDB** | **38,663** | 0.550 | 15.88 | | | 32,160 |

That is 1.45 x, and short queries no longer wait longer than DuckDB's. DuckDB again had one slow run, which we did not investigate.
Then [the bank](unseen-workloads.md), `--workload bench/workloads/thaler --rows 30000000`:

| Seed | System | Queries/hour | Short p95 | All p99 | Writer p95 | Worst primary | All processes |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 151 | Ledgerline | 173,874 | 0.825 | 2.68 | 0.201 | 195 | 1,835 |
| 151 | DuckDB | 57,308 | 2.699 | 8.32 | | | 10,646 |
| 152 | Ledgerline | 153,404 | 0.631 | 2.93 | 0.264 | 194 | 1,810 |
| 152 | DuckDB | 55,784 | 2.887 | 9.73 | | | 11,369 |
| 153 | Ledgerline | 172,421 | 0.787 | 2.66 | 0.282 | 194 | 1,859 |
| 153 | DuckDB | 49,722 | 2.765 | 8.32 | | | 7,744 |
| median | **Ledgerline** | **172,421** | 0.787 | 2.68 | 0.264 | 194 | 1,835 |
| median | **DuckDB** | **55,784** | 2.765 | 8.32 | | | 10,646 |

That is 3.1 x, but we have tuned for this workload too by now, and DuckDB spends about half of its time on two of the queries.
`bench/benchmarks/speed.csv` has the runs behind the README's chart, which `bench/benchmarks/chart.py` draws. Its baseline is from the earlier runs.

## Earlier runs

### The close: the baseline, `84e97bf` and DuckDB in turn

```sh
bench/benchmarks/close.py --via sql --idle-sessions 260 --seed 131 --draw 731     # then 132 and 732, 133 and 733
bench/workloads/closebench.py run check --dsn duckdb --duckdb-memory 64GiB --rows 100000000 --seed 131 --draw 731
```

The checks were put off until all the timing was done. Every run of the baseline and of Ledgerline had 0 wrong and 0
failed, with no process over its cap or restarted. DuckDB is the reference, so its answers were not checked; none failed.
It has no writer, mirror or socket to serve, and its memory includes its clients'. No timed run lost as much as 2 s.

| Seed | System | Queries/hour | Short p95 | All p99 | Writer p95 | Worst primary | All processes | Busy, idle processor s |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| 131 | baseline | 97,223 | 0.026 | 6.63 | 5.141 | 146 | 1,271 | 614, 580 |
| 131 | Ledgerline | 224,276 | 0.043 | 4.54 | 0.268 | 204 | 1,879 | 483, 49 |
| 131 | DuckDB | 108,407 | 0.307 | 9.61 | | | 17,110 | 1,019, 73 |
| 132 | baseline | 100,871 | 0.028 | 6.73 | 5.502 | 139 | 1,265 | 565, 585 |
| 132 | Ledgerline | 241,828 | 0.040 | 4.21 | 0.305 | 208 | 1,884 | 450, 46 |
| 132 | DuckDB | 124,424 | 0.371 | 7.49 | | | 16,725 | 882, 71 |
| 133 | baseline | 98,033 | 0.029 | 6.94 | 5.612 | 138 | 1,217 | 577, 612 |
| 133 | Ledgerline | 230,084 | 0.043 | 5.19 | 0.349 | 200 | 1,822 | 471, 48 |
| 133 | DuckDB | 127,650 | 0.311 | 7.85 | | | 17,421 | 865, 68 |
| median | **baseline** | **98,033** | 0.028 | 6.73 | 5.502 | 139 | 1,265 | |
| median | **Ledgerline** | **230,084** | 0.043 | 4.54 | 0.305 | 204 | 1,879 | |
| median | **DuckDB** | **124,424** | 0.311 | 7.85 | | | 17,110 | |

The baseline left half the machine idle. Most of the gain since is from using it ([admission](admission.md)); the work for
a query fell by only a fifth. The price is that short queries wait half as long again, and that more of the cap is used.
DuckDB has done 134,000 on such a machine on another day, and against that the lead would be 1.7 x.

### The second workload, in the same rounds

The same commands with `--workload bench/workloads/bazaar --rows 50000000 --decks 2`, and no idle sessions. All were right and within
their caps. [text-keys.md](text-keys.md) says why this one is harder.

| Seed | System | Queries/hour | Short p95 | All p99 | Writer p95 | Worst primary | All processes |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 131 | Ledgerline | 46,010 | 0.820 | 12.38 | **2.777** | 200 | 1,828 |
| 131 | DuckDB | 37,069 | 0.490 | 17.52 | | | 36,281 |
| 132 | Ledgerline | 45,011 | 0.473 | 11.86 | 0.169 | 203 | 1,866 |
| 132 | DuckDB | 21,387 | 1.163 | 28.20 | | | 31,332 |
| 133 | Ledgerline | 44,187 | 0.750 | 10.96 | 0.163 | 202 | 1,861 |
| 133 | DuckDB | 39,519 | 0.557 | 13.55 | | | 30,293 |

That is 1.21 x by the medians, and 1.14 x DuckDB's best run. Short queries wait **longer** than DuckDB's, 0.750 against 0.557.
Neither the writer's one slow run nor DuckDB's was investigated.

### A query alone (`25cf89f`)

`bench/workloads/closebench.py run check --rows 100000000 --clients 1 --each-once --decks 3`, with draws 11, 12 and 13 at seed 1, on
each system in turn. The geometric mean of the 16 queries' median waits was 26.2, 26.4 and 26.3 ms, and DuckDB's 58.2,
59.3 and 60.4. Ledgerline's answers were all right. Medians in milliseconds:

| Query | Ledgerline | DuckDB | Query | Ledgerline | DuckDB |
| --- | ---: | ---: | --- | ---: | ---: |
| carrier_scorecard | 6 | 13 | receivables_aging | 97 | 130 |
| contract_accrual | 108 | 1,374 | revenue_rollup | 21 | 35 |
| customer_reach | **75** | 46 | shipper_fortnight | 4 | 9 |
| dozen_joins | 53 | 106 | shipper_statement | 3 | 8 |
| dwell_time | 103 | 610 | slow_facilities | 4 | 11 |
| history_by_industry | 77 | 184 | top_shipper_trend | 36 | 69 |
| on_time_by_route | 11 | 34 | track_shipment | 2 | 5 |
| rebate_threshold | 222 | 300 | unbilled_deliveries | 67 | 158 |

### TPC-H and TPC-DS (`25cf89f`)

One run of each, in which a query's time is its best of three. Each lost under a second.

| Command | Right | Total s | DuckDB | Ratios' geometric mean | Worst ratios | Worst primary |
| --- | --- | ---: | ---: | ---: | --- | ---: |
| `bench/benchmarks/tpc.py tpch --scale 10` | 22 of 22, by DuckDB | 1.3 | 2.1 | 0.59 | query 1: 1.9; 13 and 16: 1.1 | 141 |
| `bench/benchmarks/tpc.py tpcds` | 99 of 99, by PostgreSQL's cached answers | 2.4 | 3.1 | 0.72 | query 95: 2.7; 90: 2.1; 67: 2.0 | 69 |

### Other sizes, layouts and loads (`25cf89f`)

One run each, at seed 1 and draw 1. These test answers and caps, not speed: the first lost 102 s to the host, and the
rest ran beside one another. Every checked run had 0 wrong and 0 failed, and no run had a process over its cap or restarted.

| `bench/benchmarks/close.py` with | Queries/hour | Short p95 | All p99 | Writer p95 | Worst primary | Coordinator | All processes |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `--idle-sessions 260` (10,098 MB by COPY in 22.7 s) | 168,372 | 0.056 | 7.24 | 0.432 | 229 | 63 | 2,013 |
| `--only dozen_joins` | 73,474 | | 2.00 | 0.475 | 171 | 57 | 1,504 |
| `--only heavy` | 29,003 | | 7.25 | 0.371 | 227 | 45 | 2,014 |
| `--clients 150` | 175,504 | 0.170 | 12.44 | 0.359 | 217 | 76 | 2,008 |
| `--hostile --idle-sessions 260` | not checked | | | | 219 | 64 | 1,982 |
| the same `--via sql`, on `67c2bd2`, alone (lost 47 s) | 176,567 | 0.046 | 3.70 | **2.458** | 213 | 210 | 2,083 |
| `--rows 300000000 --via sql --decks 2 --hosts 3 --segments-per-host 1` | 24,361 | 0.177 | 23.63 | 0.453 | 233 | 46 | 864 |
| `--rows 10000000 --clients 8` | 753,761 | 0.034 | 0.19 | 0.273 | 63 | 49 | 752 |
| the same `--via sql` | 1,074,420 | 0.029 | 0.10 | 0.222 | 68 | 48 | 787 |
| `--rows 1000000 --clients 8 --hosts 3 --segments-per-host 1` | 2,092,711 | 0.019 | 0.05 | 0.173 | 76 | 47 | 395 |
| the same `--hosts 6 --segments-per-host 4` | 1,172,850 | 0.030 | 0.08 | 0.278 | 31 | 49 | 1,225 |

The first hostile run was stopped at 240 s, while its answers were being checked; by then only two hostile statements
had ended, both with 53200. In the second, seven got 53200 and five were answered, and the writer's p95 was well over a second.

### Once more on the code of `84e97bf`

The margin under the cap was widened after `25cf89f`, so the harder runs were repeated, side by side and with 267 s lost
to the host. No process went over its cap or restarted. Two of the runs reached a limit of 236 s while their answers were
being checked, so they show the caps only.

| `bench/benchmarks/close.py` with | Answers | Queries/hour | Writer p95 | Worst primary | Coordinator | All processes |
| --- | --- | ---: | ---: | ---: | ---: | ---: |
| `--only dozen_joins` | 0 wrong, 0 failed | 55,773 | 0.579 | 181 | 55 | 1,614 |
| `--only heavy` | 0 wrong, 0 failed | 15,152 | 0.849 | 189 | 44 | 1,748 |
| `--rows 300000000 --via sql --decks 2 --hosts 3 --segments-per-host 1` | 0 wrong, 0 failed | 12,851 | 0.618 | 227 | 44 | 830 |
| `--via sql --clients 150` | not checked | | | 202 | 77 | 1,851 |
| `--via sql --hostile --idle-sessions 260` (nine got 53200, six were answered) | not checked | | | 201 | **817** | 2,595 |

TPC-H at scale 10 took 1.4 s against DuckDB's 2.2 (worst ratio 1.8), and TPC-DS 2.7 s against 3.6 (worst 2.2), each alone
and with every answer right.

## Release 0.1 against `2ae11d2`

The release changed the parser, every format and the memory guard, and added a scrub, with no work on speed. These runs ask only whether
that slowed the close. Each pair ran alternately on 32 quiet threads. All twelve had no wrong answer, no failure and no process over its cap.

| Queries an hour, in order | `2ae11d2` | New |
| --- | --- | --- |
| 100 million events, 2,500 queries, at `e886dbc` | 196,745; 233,412; 230,905 | 255,540; 287,771; 233,298 |
| Short queries' p95 in those, seconds | 0.047; 0.044; 0.046 | 0.043; 0.043; 0.045 |
| The p99 of all, seconds | 6.6; 5.8; 6.0 | 5.7; 5.3; 6.4 |
| 50 million events, 1,500 queries, at `fb98f69`, before the formats changed | 486,741; 503,585; 507,164 | 511,731; 501,771; 488,942 |

The close is no slower. We do not claim that it is quicker: the medians differ by less than the old build's own spread, and its slowest run
waited 54 processor seconds for the VM's host. A run lasts only some 40 seconds. DuckDB was not run again, and `eaae187`, which adds a socket option, was not timed.

```sh
bench/benchmarks/close.py --rows 100000000 --via sql --decks 25 --idle-sessions 260 --seed 73 --draw 873
```

## Scattered keys, wide rows and JSON, on a quiet machine

Every run here had 40 clients on 32 threads of an AMD EPYC with 125 GB. Ledgerline ran as 4 hosts of 2 segments, from a plain
`cargo build --release`, with the writer and the auditor on. DuckDB 2.0.1 had 90 GiB and no writer. The two sides ran in turn, three times
each, with no warm-up. A seed had one load and one draw of queries, which all its runs shared. Each of our answers was compared with
DuckDB's to the same text, which was computed once and kept. Waits are in seconds.

### Scattered keys and the reconciliation (`5238504a`, seed 187)

In all nine of our runs no answer was wrong, no query failed, and no process went over its cap or restarted.

| Workload | Ledgerline, median | DuckDB, median | Ratio | Round by round | Aim | |
| --- | ---: | ---: | ---: | --- | ---: | --- |
| `scattered`, 100 million events | 267,658 | 120,547 | 2.22 | 2.66; 2.22; 2.26 | 2.5 | **missed** |
| `reconciliation`, 30 million | 130,498 | 64,370 | 2.03 | 2.24; 1.93; 2.03 | 2 | met narrowly, in short runs |
| `reconciliation_aside`, 30 million | 115,103 | 83,046 | 1.39 | 1.51; 1.46; 1.33 | 1.5 | **missed** |

**Every run was shorter than the two minutes that the aims ask for**: those of `scattered` by a little, the others by much.
The reconciliation's margin is smaller than the spread between runs. DuckDB's first round was its slowest on all three workloads, and
in its first run of `scattered` it lost 12 processor seconds to the VM's host. No other run lost more than 2.

| Workload | System | Queries | Round | Length, s | Queries/hour | Short p95 | All p99 | Writer p95 | Worst primary, MiB | All processes, MiB |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `scattered` | Ledgerline | 8,500 | 1 | 118 | 259,729 | 0.024 | 3.56 | 1.157 | 203 | 2,013 |
| | | | 2 | 114 | 267,658 | 0.024 | 3.56 | 1.154 | 198 | 1,992 |
| | | | 3 | 109 | 281,901 | 0.022 | 3.46 | 0.988 | 198 | 2,006 |
| | DuckDB | 3,200 | 1 | 118 | 97,608 | 0.793 | 10.35 | | | 17,804 |
| | | | 2 | 96 | 120,547 | 0.719 | 8.43 | | | 18,583 |
| | | | 3 | 92 | 124,839 | 0.679 | 8.03 | | | 18,701 |
| `reconciliation` | Ledgerline | 1,200 | 1 | 35 | 122,551 | 0.099 | 5.94 | 0.191 | 200 | 1,991 |
| | | | 2 | 33 | 130,755 | 0.086 | 5.58 | 0.189 | 199 | 1,997 |
| | | | 3 | 33 | 130,498 | 0.103 | 5.55 | 0.194 | 196 | 1,984 |
| | DuckDB | 1,200 | 1 | 79 | 54,716 | 2.279 | 22.33 | | | 30,845 |
| | | | 2 | 64 | 67,789 | 1.746 | 17.15 | | | 31,237 |
| | | | 3 | 67 | 64,370 | 1.800 | 18.10 | | | 31,149 |
| `reconciliation_aside` | Ledgerline | 600 | 1 | 19 | 111,731 | 0.822 | 6.11 | 0.156 | 199 | 1,989 |
| | | | 2 | 18 | 121,063 | 0.795 | 5.69 | 0.466 | 200 | 1,982 |
| | | | 3 | 19 | 115,103 | 0.775 | 5.88 | 0.192 | 200 | 1,989 |
| | DuckDB | 600 | 1 | 29 | 73,858 | 1.176 | 15.47 | | | 23,823 |
| | | | 2 | 26 | 83,046 | 1.053 | 14.89 | | | 25,206 |
| | | | 3 | 25 | 86,463 | 0.902 | 13.46 | | | 24,918 |

On `scattered`, DuckDB ran the first 32 of our 85 decks, so that both sides ran for about as long. There our writer's commits took
about a second: their median was 0.69 to 0.91 s, against 0.14 to 0.16 on the reconciliation.

These commands run the same queries. They take longer, because they compute the reference's answers again for each run.

```sh
both() {    # workload, rows, seed, our decks, DuckDB's decks
    same="--workload bench/workloads/$1 --rows $2 --seed $3 --draw $3"
    for round in 1 2 3; do
        bench/workloads/closebench.py run check --dsn duckdb --duckdb-memory 90GiB $same --decks $5
        bench/benchmarks/close.py --dir /tmp/${1%_aside} --via sql $same --decks $4
    done
}
both scattered 100000000 187 85 32
both reconciliation 30000000 187 12 12
both reconciliation_aside 30000000 187 6 6
```

### The close against `2ae11d2` (`5238504a`, seed 188)

100 million events and 5,000 queries a run. **The runs lasted 54 to 80 seconds, not two minutes.** All six had no wrong answer, no failure,
and no process over its cap or restarted. The medians are 330,987 and 238,822, or **1.39 times: the aim of 1.2 is met**, and so is
that of no worse a short p95 or p99. The old build lost more to the VM's host. In the third round, where neither lost much, the ratio was 1.34.
Our slowest run is 1.24 times the old build's quickest.

| Build | Round | Length, s | Queries/hour | Short p95 | Short p99 | All p99 | Writer p95 | Worst primary, MiB | Processor s lost to the host |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `2ae11d2` | 1 | 80 | 224,855 | 0.041 | 0.059 | 9.70 | 0.305 | 204 | 35 |
| | 2 | 75 | 238,822 | 0.040 | 0.076 | 9.30 | 0.291 | 201 | 14 |
| | 3 | 73 | 247,925 | 0.040 | 0.056 | 8.84 | 0.286 | 204 | 2 |
| `5238504a` | 1 | 54 | 334,798 | 0.024 | 0.055 | 2.96 | 0.210 | 197 | 0 |
| | 2 | 58 | 308,350 | 0.026 | 0.060 | 2.98 | 0.235 | 196 | 26 |
| | 3 | 54 | 330,987 | 0.025 | 0.056 | 2.96 | 0.195 | 194 | 1 |

```sh
bench/benchmarks/close.py --ledgerline PROGRAM --dir DIR --rows 100000000 --via sql --seed 188 --draw 188 --decks 50
```

### The wide queries kept aside (`5238504a`, 3 million rows, seed 188)

Each query ran alone, with no writer, and was timed on its second execution. **The aim that none takes over 3 times DuckDB's processor time
is missed**, by one query of 18: `morning_backlog` took 4.4, 2.4 and 4.0 times. No other passed 1.2. After each round, one deck of the set
ran with 40 clients and the writer: no answer was wrong, none failed, and every cap held.

| Query | Our processor ms | DuckDB's | Ratio of medians |
| --- | --- | --- | ---: |
| `morning_backlog` | 79; 83; 76 | 18; 34; 19 | 4.16 |
| `emissions_statement` | 361; 358; 376 | 341; 368; 319 | 1.06 |
| `unhappy_customers` | 108; 114; 109 | 135; 158; 129 | 0.81 |
| `complaint_words` | 1,765; 1,752; 1,801 | 2,443; 2,417; 2,806 | 0.72 |
| `order_history` | 15; 15; 15 | 20; 22; 26 | 0.68 |
| `campaign_sections` | 1,864; 1,780; 1,792 | 3,272; 3,315; 3,318 | 0.54 |
| `exception_to_delivery` | 373; 390; 382 | 648; 717; 790 | 0.53 |
| `caller_parcels` | 100; 108; 100 | 197; 170; 227 | 0.51 |
| `slowest_arrivals` | 176; 186; 175 | 350; 503; 373 | 0.47 |
| `items_by_gate` | 1,576; 1,523; 1,556 | 3,871; 3,902; 3,937 | 0.40 |
| `column_coverage` | 191; 192; 187 | 846; 889; 1,018 | 0.21 |
| `largest_shipper_extremes` | 331; 362; 338 | 2,028; 2,092; 2,222 | 0.16 |
| `scanner_log` | 54; 59; 58 | 381; 416; 332 | 0.15 |
| `before_the_shock` | 193; 205; 199 | 1,612; 1,527; 1,522 | 0.13 |
| `claims_by_contact` | 116; 127; 121 | 2,052; 2,300; 2,150 | 0.06 |
| `worst_of_each_carrier` | 226; 234; 220 | 5,139; 5,588; 4,892 | 0.04 |
| `fleet_positions` | 407; 419; 434 | 16,960; 17,891; 18,166 | 0.02 |
| `audit_sample` | 205; 183; 193 | 13,505; 14,147; 14,650 | 0.01 |

```sh
bench/benchmarks/floor.py --dir DIR --workload bench/workloads/wide_aside --rows 3000000 --seed 188 --draw 188 --duckdb
```

### JSON (`2e1dfe68`, 2 million payloads)

Three runs of `bench/benchmarks/payloads.py --dir DIR`, each case alone, on a cluster with nothing else to do. Every answer agreed with DuckDB's.
We are slower: the geometric means of the ratios were 1.96, 1.76 and 1.80, and 6, 6 and 5 of the 20 cases took over twice DuckDB's processor time.
Ledgerline read a stored table, and DuckDB one in memory. `read_text` only reads the column.

| Case | Our processor ms | DuckDB's | Ratio of medians |
| --- | --- | --- | ---: |
| `read_text` | 590; 634; 687 | 71; 76; 74 | 8.57 |
| `text_to_jsonb` | 5,461; 5,807; 6,194 | 1,173; 1,448; 1,405 | 4.13 |
| `build_object` | 1,111; 1,191; 1,251 | 276; 353; 351 | 3.39 |
| `jsonb_keys` | 2,776; 3,016; 3,101 | 1,103; 1,330; 1,458 | 2.27 |
| `aggregate` | 465; 534; 544 | 224; 241; 262 | 2.22 |
| `text_to_json` | 2,432; 2,840; 2,933 | 1,177; 1,382; 1,543 | 2.05 |
| `jsonb_path` | 1,349; 1,372; 1,414 | 758; 762; 715 | 1.81 |
| `jsonb_number` | 1,389; 1,274; 1,339 | 729; 829; 774 | 1.73 |
| `jsonb_absent_key` | 1,194; 1,116; 1,210 | 703; 697; 720 | 1.70 |
| `jsonb_last_key` | 1,264; 1,120; 1,401 | 668; 780; 747 | 1.69 |
| `jsonb_array_length` | 1,156; 1,185; 1,229 | 661; 750; 734 | 1.61 |
| `jsonb_elements` | 2,148; 2,545; 2,500 | 1,216; 1,555; 1,555 | 1.61 |
| `json_key` | 1,193; 1,300; 1,262 | 648; 839; 798 | 1.58 |
| `json_nested` | 1,533; 1,585; 1,629 | 850; 1,173; 1,020 | 1.55 |
| `jsonb_nested` | 1,460; 1,398; 1,330 | 945; 992; 1,011 | 1.41 |
| `jsonb_first_key` | 925; 927; 949 | 686; 732; 736 | 1.27 |
| `jsonb_contains` | 1,137; 1,193; 1,228 | 896; 1,010; 1,085 | 1.18 |
| `jsonb_has_key` | 934; 950; 946 | 705; 806; 864 | 1.17 |
| `jsonb_filter` | 1,023; 1,064; 1,130 | 944; 1,108; 1,233 | 0.96 |
| `jsonb_group` | 2,400; 2,530; 2,490 | 2,347; 3,077; 3,318 | 0.81 |

### `wide` with 40 clients (`5238504a`, 3 million rows, seed 188)

**This has no figure, so the aims of twice DuckDB's throughput and no worse a short p95 are not shown.** In the first attempt, a mistake in the
measuring script kept Ledgerline from running. DuckDB then ran one deck three times, for only 15 to 16 s each: 22,744, 23,532 and 22,344 queries an hour,
with a short p95 of 1.33, 1.33 and 1.06 s. In the second, with five decks, two runs of each side were stopped at a limit of 90 s, which was
set too low, and the third round was skipped. DuckDB had not reported by then. Ledgerline had finished its queries both times, with no process over its cap or restarted
(worst primary 135 and 141 MiB). Its answers were still being checked, so neither they, nor its failures, nor its speed were reported.

```sh
both wide 3000000 188 5 5
```

## What mending the bugs cost

4394755c has most of the fixes of the `bug-` entries. Three alternating runs of each, on a machine of 32 cores that ran nothing else, with every answer checked:

```sh
bench/benchmarks/close.py --workload bench/workloads/WORKLOAD --rows 50000000 --via sql --seed 171 --draw 771 --decks 20
```

| Queries an hour | 220bd883 | 4394755c | Ratio of medians |
| --- | --- | --- | ---: |
| kestrel | 597,604 / 660,715 / 679,420 | 609,330 / 642,682 / 655,664 | 0.97 |
| scattered | 473,426 / 488,224 / 518,415 | 503,436 / 512,903 / 504,051 | 1.03 |

Both medians lie inside 220bd883's range. The queries ran for only 11 to 15 s, so a cost of a few percent could hide there. The close has no sorted INSERT, function or DDL, whose costs are in their entries and were not timed.

26eee475 has the later fixes too. It was measured in the same way, with other data, other queries and twice as many of them:

```sh
bench/benchmarks/close.py --workload bench/workloads/WORKLOAD --rows 50000000 --via sql --seed 183 --draw 883 --decks 40
```

| Queries an hour | 220bd883 | 26eee475 | Ratio of medians |
| --- | --- | --- | ---: |
| kestrel | 684,379 / 670,805 / 698,919 | 688,985 / 690,503 / 712,734 | 1.01 |
| scattered | 510,191 / 542,195 / 517,213 | 525,299 / 529,768 / 543,351 | 1.02 |

| Peak MiB | 220bd883 | 26eee475 |
| --- | --- | --- |
| kestrel, the coordinator | 84 / 84 / 84 | 89 / 89 / 89 |
| kestrel, the largest primary | 137 / 135 / 135 | 137 / 139 / 145 |
| kestrel, all processes together | 1,474 / 1,469 / 1,457 | 1,499 / 1,511 / 1,530 |
| scattered, the coordinator | 84 / 84 / 85 | 89 / 89 / 89 |
| scattered, the largest primary | 199 / 193 / 195 | 197 / 197 / 194 |
| scattered, all processes together | 1,947 / 1,957 / 1,939 | 1,997 / 1,985 / 1,983 |

Each of the twelve runs had 4,000 queries, with none wrong, failed or retried, and no process over its cap or restarted.
Both medians again lie inside 220bd883's range, so the close shows neither a cost in speed nor a gain. Its queries ran for 20 to 28 s, and that range is 4 to 6% wide.
Memory did grow: by 5 MiB on the coordinator, and by 2 to 3% over all processes. The cause was not looked for.

7830c48b was measured in the same way, with `--seed 197 --draw 897 --decks 20`. The few fixes after it were not timed.

| Queries an hour | 220bd883 | 7830c48b | Ratio of medians |
| --- | --- | --- | ---: |
| kestrel | 537,711 / 609,574 / 671,058 | 611,938 / 672,694 / 688,269 | 1.10 |
| scattered | 446,362 / 518,243 / 529,384 | 420,306 / 526,400 / 532,183 | 1.02 |

Every answer was right. The 1.10 is no gain: the machine was busy at first, and 7830c48b always ran second. The quietest pair gives 1.03 and 1.01, and a cost of a few percent could hide in the spread.
The coordinator's peak grew from 83 MiB to 90, and that of all processes together by about 5%.

f85a985a, which is release 0.2.1, was measured with `--seed 211 --draw 911 --decks 20`, on a busy machine.

| Queries an hour | 220bd883 | f85a985a | Ratio of medians |
| --- | --- | --- | ---: |
| kestrel | 604,821 / 639,144 / 535,661 | 529,495 / 520,634 / 562,525 | 0.88 |
| scattered | 400,784 / 337,866 / 449,006 | 458,041 / 468,244 / 415,174 | 1.14 |

Every answer was right. The ranges overlap, and the third pair reverses both signs. So this shows neither a cost nor a gain, and does not rule out a cost of 12% for the close.
The coordinator's peak grew from 84 MiB to 92, and that of all processes together by about 3.5%.
Five more runs of the close, with `--seed 191 --draw 891 --decks 40`, gave a ratio of 1.02.

880297f2, which is release 0.2.2 but for a few small fixes, was measured with `--rows 50000000 --via sql --seed 223 --draw 923 --decks 20`, on an idle machine.

| Queries an hour | 220bd883 | 880297f2 | Ratio of medians |
| --- | --- | --- | ---: |
| kestrel | 626,476 / 641,503 / 669,720 | 611,855 / 633,643 / 652,646 | 0.99 |
| scattered | 483,014 / 495,254 / 504,654 | 490,684 / 508,472 / 515,209 | 1.03 |

Every answer was right. The close was slower in all three pairs, by 1 to 3%, so it may have lost about 2%. The 1.03 is no gain: the machine was getting quicker, and 880297f2 always ran second.
The coordinator's peak grew from 83 MiB to 93, and that of all processes together by 2 to 4%.
