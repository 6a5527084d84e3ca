# Long columns, shared passes and the new shuffle

An independent measurement of the merged work, on a quiet VM.

## 1. In memory: 7e1e6aaf against b793b25b (32 AMD EPYC threads, release builds)
Both sides ran the newer commit's bench/, alternating, 40 clients and the writer:

    bench/benchmarks/close.py --ledgerline BIN --dir DIR --via sql --workload bench/workloads/W --rows R --decks D --seed 173 --draw 9173

kestrel 100M, 20 decks; scattered 100M, 10; marts and marts_aside 20M, 3 (one DIR); skewed and reconciliation_aside 20M, 5.
Runs took 8 to 45 s, short of the two minutes for a published figure. Turn 1 loaded; turns 2 and 3 restarted that DIR, so a load time is of one run.
closebench was wrapped to keep DuckDB's expected rows between runs; the comparison is its own `same_rows`.
All 36 runs: 0 wrong, 0 failed, 0 retries, none over its cap (primaries at most 205 MiB), none restarted.

| Queries/hour | 7e1e6aaf | b793b25b | Medians | DuckDB | Hyper |
| --- | --- | --- | ---: | ---: | ---: |
| kestrel | 353,847; 348,560; 315,926 | 280,236; 313,615; 305,484 | **0.88** | | |
| scattered | 254,618; 278,069; 251,355 | 245,379; 249,745; 257,050 | 0.98 | | |
| marts | 26,018; 27,690; 23,843 | 43,125; 40,824; 45,545 | 1.66 | 31,619 | stopped at a 40 s limit (under about 27,000) |
| marts_aside | 39,333; 38,916; 40,236 | 58,596; 62,855; 60,735 | 1.54 | 55,068 | 37,851 |
| skewed | 183,409; 190,654; 194,361 | 177,817; 183,803; 190,448 | 0.96 | 120,422 | 74,758 correct; 70 of 450 differ from DuckDB (clicks_by_plan, never_bought) |
| reconciliation_aside | 165,908; 177,937; 171,304 | 171,301; 187,342; 178,523 | 1.04 | 107,831 | 82,320 |

Peers, once each, same options: `closebench.py run check --dsn duckdb --duckdb-memory 64GiB`; `hyper.py load`, `timeout 40 hyper.py run`, `closebench.py check`.
Their short p95, s: DuckDB 1.084, 2.063, 0.648, 0.923; Hyper -, 1.156, 0.231, 0.549.

| Seconds | Load, old / new | Short p95, old | new | Writer p95, old | new |
| --- | --- | --- | --- | --- | --- |
| kestrel | 4.5 / 7.9 | .025 .026 .028 | .026 .024 .023 | .195 .189 .201 | .208 .157 .183 |
| scattered | 10.0 / 14.4 | .034 .049 .047 | .030 .045 .036 | 1.119 1.080 1.102 | .243 .284 .258 |
| marts | 9.0 / 9.2 | .481 .444 .465 | .115 .188 .128 | .121 .105 .123 | .151 .128 .146 |
| marts_aside | | 1.922 1.716 1.773 | 1.945 1.791 2.051 | .124 .111 .126 | .134 .191 .193 |
| skewed | 1.9 / 2.1 | .134 .190 .131 | .163 .242 .246 | .131 .186 .120 | .175 .193 .193 |
| reconciliation_aside | 4.2 / 6.4 | .238 .227 .242 | .177 .221 .195 | .709 .660 .638 | .520 .606 .583 |

`bench/benchmarks/per_row.py --ledgerline BIN` (b793b25b; no answer differed):

| Seconds | Elapsed | Processor | PostgreSQL, elapsed |
| --- | --- | --- | --- |
| branches | .03 .03 .03 | .44 .39 .43 | 1.69 1.67 1.66 |
| loop | .08 .06 .08 | 1.40 1.18 1.19 | 3.12 3.12 3.13 |
| handler | .14 .12 .13 | 3.53 3.21 3.05 | 4.78 4.85 4.78 |
| look-up | .02 .02 .02 | .32 .30 .30 | 7.08 7.22 7.10 |
| upserts | .53 .54 .53 | .78 .75 .76 | .40 .41 .37 |

`bench/benchmarks/quadratic.py --ledgerline BIN --runs 1 --timeout 20` (b793b25b), once. A time limit ended it after about 110 s and seven cases; the rest were not seen.
One run a case, not the default best of three. No WRONG. Processor seconds:

    case                    1x    10x   growth  spilling 1x  10x  growth  over rewritten
    as-of-rate              0.093 0.366  4.0x   0.061 0.759 12.4x  2.5x 1.2x
    join-on-any-array       0.029 0.090  3.1x   0.018 0.096  5.3x  2.0x 1.0x
    latest-row-not-exists   0.029 0.090  3.1x   0.043 0.198  4.6x  1.3x 1.5x
    not-in-pair             0.074 0.371  5.0x   0.113 0.564  5.0x  1.7x 2.0x
    null-safe-or-join       0.025 0.074  3.0x   0.034 0.090  2.6x  1.2x 1.1x
    open-ended-period       0.085 0.568  6.7x   0.088 1.349 15.4x  1.3x 1.0x SLOW
    recursion-over-a-table  0.208 3.748 18.0x   0.543 4.104  7.6x            SLOW

## 2. From disk: 448131dc against DuckDB 2.0.1 (same kind of machine, alternating)

    bench/benchmarks/cold.py BIN scattered 100000000 --ratio 5 DISK --seed 181 --draw 9181 --keep --dir DIR --decks D [--duckdb --clients 6]

DISK is `--mbps 500 --iops 2000` (Ledgerline 14 decks, DuckDB 12) or `--mbps 150` (6 and 4). Ledgerline had 40 clients, the writer, `--cache` outside the slow disk,
and `--driver` the wrapper of part 1. Data: Ledgerline 2,536 MB (loaded once, 15.5 s, unthrottled), DuckDB 3,688 MB. DuckDB had the default 2 GiB, and only six clients were tried.

| Disk | System | Queries/hour | Seconds | MB a query | KB a request | Short p95, s | Writer p95, s | Writer's worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 IOPS | Ledgerline | 32,999; 35,477; 36,152 | 156 145 142 | 29.4 28.1 29.0 | 133 137 146 | .596 .607 .666 | 7.6 5.3 4.4 | 9.1 8.8 7.1 |
| | DuckDB | 32,636; 30,531; 30,152 | 133 142 144 | 50.7 51.9 53.7 | 242 246 243 | .684 .656 .679 | | |
| 150 MB/s | Ledgerline | 20,138; 19,424; 20,216 | 108 112 107 | 26.7 27.8 26.7 | 137 146 142 | .935 .794 .906 | 7.6 14.3 10.3 | 12.3 22.9 22.0 |
| | DuckDB | 13,705; 13,228; 13,931 | 106 110 104 | 39.4 40.9 38.7 | 259 254 261 | 2.393 2.085 2.584 | | |

Medians: **1.16** and **1.47** times DuckDB's; the goal is 2. The writer's p95 misses 2 s in all six runs. Short p95 beats DuckDB's in every pair.
Ledgerline was at the disk's limit: 1,954 to 1,990 requests/s (265 to 286 MB/s), and 148 to 149 MB/s.
All nine Ledgerline runs of this part: 0 wrong, 0 failed, 0 retries, 0 changes of role, 0 statements run again, 0 processes gone, peaks at most 197 of 256 and 109 of 1,024 MiB.
DuckDB's second IOPS run failed 2 of 1,200 queries (out of memory). The host was noisier than in part 1: the VM's processors waited 5 to 370 s in all in a turn.
An earlier measurement had DuckDB at 37,988 on the IOPS disk, above all of these runs but from another seed and draw; against that we are 0.93.

Once each, and far shorter than two minutes. `wide_aside 2000000 --decks 1` (83 queries), otherwise as above, in a 30 GB image (cold.py would make 3 GB):

| Disk | System | Queries/hour | Seconds | MB a query | KB a request | Short p95 | Writer p95 |
| --- | --- | ---: | ---: | ---: | ---: | ---: | ---: |
| 2,000 IOPS | Ledgerline | 7,882 | 39 | 36.2 | 39 | 24.5 | 4.8 |
| | DuckDB (5 of 83 failed; the 3 errors that were seen were out of memory) | 7,187 | 40 | 198.0 | 224 | 2.2 | |
| 150 MB/s | Ledgerline | 18,925 | 17 | 29.4 | 45 | 9.0 | 1.1 |
| | DuckDB | not finished at a 90 s limit (under about 3,400) | | | | | |

The storm, `cold.py BIN scattered 30000000 --ratio 4 --iops 400 --decks 1 --threads 16`, once: 0 changes of role, 0 restarts; 16,786 queries/hour, 27 s,
9.1 MB a query, 86 KB a request, short p95 9.6 s, the writer's worst 21.6 s (of two commits).

Not measured: the roofline, 400 million events on 3 hosts, ratio 10, a load beside the close, the cached close at 448131dc.
