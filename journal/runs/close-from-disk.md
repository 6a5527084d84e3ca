# The close from disk, once scans had learned what a request costs

An independent measurement of 1b06ec4b against DuckDB, alternating, on a quiet machine of 32 cores.

    bench/benchmarks/cold.py BIN scattered 100000000 --ratio 5 DISK --seed 181 --draw 9181 --keep --dir DIR [--duckdb --clients 6]

DISK is `--mbps 500 --iops 2000 --decks 7` or `--mbps 150 --decks 4`: the same queries for both systems. Ledgerline had 40 clients, the writer, `--cache` outside the slow disk,
and as `--driver` the wrapper that keeps expected rows. DuckDB had the default 2 GiB and no writer. Data: Ledgerline 2,539 MB (loaded once, 13.7 s, unthrottled), DuckDB 3,688 MB.
Every run is short of the two minutes for a published figure, and most have fewer decks than the published ones.

| Disk | System | Queries/hour | Seconds | MB a query | KB a request | Short p95, s | Writer p95, s | Writer's worst |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2,000 IOPS | Ledgerline | 48,342; 62,608; 60,409 | 53 41 42 | 23.7 18.5 19.9 | 158 170 175 | .994 .868 .601 | 3.9 1.5 1.3 | 7.9 1.6 1.5 |
| | DuckDB | 33,212; 34,728; 32,505 | 77 73 78 | 51.3 49.2 51.7 | 248 252 248 | .680 .677 .709 | | |
| 150 MB/s | Ledgerline | 25,692; 28,013; 23,103 | 57 52 63 | 20.9 19.2 23.4 | 94 129 114 | 1.195 1.310 1.723 | 2.2 1.7 2.1 | 3.0 1.9 2.3 |
| | DuckDB | 13,374; 13,925; 14,065 | 108 104 103 | 40.4 38.8 38.3 | 257 259 259 | 2.469 2.328 2.691 | | |

Medians: **1.82** and **1.85** times DuckDB's; the goal is 2. By pairs: 1.46, 1.80, 1.86 and 1.92, 2.01, 1.64.
The writer's p95 misses 2 s in three of six runs. Short p95 is worse than DuckDB's in two of the three IOPS pairs.
Only the first IOPS run, the slowest, was on freshly loaded data. The other five restarted that folder with the same draw, so the writer repeated its corrections. Whether that flatters them was not tested.
Ledgerline was near the disk's limit: 1,861 to 1,970 requests/s, and 147 to 149 MB/s.
All six Ledgerline runs: 0 wrong, 0 failed, 0 retries, 0 changes of role, 0 processes gone, peaks at most 201 of 256 and 131 of 1,024 MiB.
Four statements were run again inside the server ("other copies can finish the scan sooner"). DuckDB failed no query; being the reference, it is unchecked.
