# The first speed changes after 0.4.0, in memory

c1ecbd96, which has no speed work since 0.4.0 (old), against c76b26a4 (new), on a quiet machine of 32 cores (AMD EPYC) and 128 GiB, with reuse off.

**The three workloads that are kept aside run 1.10 to 1.24 times as fast, with a geometric mean of 1.15.** That takes them from 1.41 times DuckDB's rate to 1.63. The close gains 1.06.
In all 24 runs of Ledgerline every answer was checked. Nothing was wrong, failed or retried, and no process passed its cap or restarted.

## Correct queries an hour

Runs are in order, and ratios are of medians.

| Workload | Million rows | Decks | Old | New | DuckDB | New over old | New over DuckDB |
| --- | ---: | ---: | --- | --- | --- | ---: | ---: |
| `claims_aside` | 10 | 5 | 120,149; 183,321; 171,313 | 144,880; 227,911; 211,802 | 104,003; 122,526; 130,433 | 1.24 | 1.73 |
| `marts_aside` | 10 | 5 | 131,542; 156,737; 152,007 | 157,049; 172,141; 173,690 | 83,047; 120,488; 111,204 | 1.13 | 1.55 |
| `reconciliation_aside` | 10 | 10 | 278,861; 384,006; 368,562 | 417,344; 391,075; 405,027 | 168,661; 267,092; 248,970 | 1.10 | 1.63 |
| `kestrel` | 20 | 22 | 1,029,616; 1,372,635; 1,371,160 | 1,539,342; 1,442,299; 1,455,151 | 494,808; 630,547; 586,274 | 1.06 | 2.48 |

Each new median is above the old build's range, but no gain is as large as that range is wide, because the first round was disturbed.
The machine is virtual. In that round its cores waited 164 s for their host during the old build's and DuckDB's runs, and 45 s during the new build's. Later they waited about 1 s at most.
The other two rounds give 1.24 and 1.24 for `claims_aside`, 1.10 and 1.14 for `marts_aside`, 1.02 and 1.10 for `reconciliation_aside`, and 1.05 and 1.06 for `kestrel`.
So the gain on `reconciliation_aside` is the least sure.

## Waits: p95, in ms

| Workload | Short, old | Short, new | Short, DuckDB | Writer, old | Writer, new |
| --- | --- | --- | --- | --- | --- |
| `claims_aside` | 127; 99; 91 | 127; 78; 88 | 1195; 1194; 1247 | 377; 277; 294 | 387; 238; 267 |
| `marts_aside` | 260; 207; 196 | 264; 170; 188 | 1273; 951; 1047 | 194; 171; 160 | 193; 156; 199 |
| `reconciliation_aside` | 66; 56; 53 | 45; 45; 43 | 541; 428; 406 | 324; 270; 249 | 277; 297; 258 |
| `kestrel` | 45; 38; 35 | 32; 38; 41 | 334; 238; 267 | 380; 394; 349 | 305; 304; 399 |

The writer's median rose on `marts_aside` and `reconciliation_aside`, within the old build's range. It commits once a second, so its p95 is a run's slowest commit.

## Method

Each round ran the four workloads on the old build, then on DuckDB 2.0.1, then on the new build. Each run of Ledgerline had a newly loaded cluster of 4 hosts
with 2 segments each, 40 clients, 260 idle sessions, the writer and the auditor. DuckDB had the same decks, 40 clients, 64 GiB and no writer. In each build's checkout:

```sh
cargo build --release --locked
compare="bench/benchmarks/compare.py --seed 177 --draw 9177 --rounds 1"
$compare --dir DIR/claims_aside claims_aside 10000000 target/release/ledgerline:5    # or duckdb:5; the others as in the first table
```

## Limits

- Runs are short, 5 to 15 s for Ledgerline and 12 to 21 s for DuckDB, so the first queries and the last stragglers weigh much.
- The data is small and all cached, with one seed and one draw. The rates cannot be set beside those published for more rows.
- Hyper was not run, nor anything from disk or on separate machines.
- The changes were timed together, so this says nothing of what each gains by itself.
