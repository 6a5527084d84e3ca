# The second speed changes after 0.4.0, in memory

7b6899e9 (old) against e20c18e6 (new), on a quiet machine of 32 cores (AMD EPYC) and 128 GiB, with reuse off.

**Two of the three workloads that are kept aside run 1.09 times as fast, and the third shows no sure gain. The geometric mean is 1.07.**
That takes them from 1.57 times DuckDB's rate to 1.67. DuckDB was the better peer on all three; the new build has 2.26 times Hyper's rate.
In all 18 runs of Ledgerline every answer was checked. Nothing was wrong, failed or retried, and no process passed its cap or restarted. The peers' answers were all right too.

## Correct queries an hour

Runs are in order, and ratios are of medians. Each workload has 10 million rows.

| Workload | Decks | Old | New | DuckDB | Hyper |
| --- | ---: | --- | --- | --- | --- |
| `claims_aside` | 5 | 218,086; 223,349; 211,961 | 238,404; 232,622; 245,029 | 118,827; 135,649; 133,332 | 82,232; 92,175; 100,617 |
| `marts_aside` | 5 | 171,650; 181,124; 176,548 | 187,736; 193,116; 200,124 | 116,533; 114,974; 119,155 | 92,904; 93,367; 96,907 |
| `reconciliation_aside` | 10 | 395,255; 401,366; 406,054 | 407,002; 406,720; 410,649 | 254,281; 257,060; 261,349 | 189,803; 185,558; 197,868 |

| Workload | New over old | The same, by round | New over DuckDB | New over Hyper |
| --- | ---: | --- | ---: | ---: |
| `claims_aside` | 1.09 | 1.09; 1.04; 1.16 | 1.79 | 2.59 |
| `marts_aside` | 1.09 | 1.09; 1.07; 1.13 | 1.66 | 2.07 |
| `reconciliation_aside` | 1.01 | 1.03; 1.01; 1.01 | 1.58 | 2.14 |
| Geometric mean | 1.07 | | 1.67 | 2.26 |

On `claims_aside` and `marts_aside` the gain is larger than the old build's range is wide. On `reconciliation_aside` it is half that width, so it does not count.
The machine is virtual, but no round was disturbed: its cores waited under 1 s for their host in each half of a round.

## Waits: p95, in ms

| Workload | Short, old | Short, new | Short, DuckDB | Short, Hyper | Writer, old | Writer, new |
| --- | --- | --- | --- | --- | --- | --- |
| `claims_aside` | 85; 84; 88 | 81; 73; 85 | 1292; 1153; 1147 | 290; 184; 157 | 267; 267; 233 | 300; 247; 284 |
| `marts_aside` | 222; 196; 168 | 163; 179; 192 | 972; 1040; 997 | 581; 532; 460 | 182; 162; 148 | 140; 176; 153 |
| `reconciliation_aside` | 52; 53; 50 | 49; 54; 44 | 406; 412; 420 | 229; 239; 226 | 286; 335; 308 | 254; 313; 272 |

The short queries' medians fell by 5 to 9%, but the two builds' ranges overlap on every workload.
The writer's median rose on `claims_aside`, from 267 to 284, which is above the old build's range, and fell on the other two. It commits once a second, so its p95 is a run's slowest commit.

## Method

Each round ran the three workloads on the old build, then on DuckDB 2.0.1, then on the new build, then on Hyper (`tableauhyperapi` 0.0.27579). Each run of Ledgerline had a newly loaded cluster
of 4 hosts with 2 segments each, 40 clients, 260 idle sessions, the writer and the auditor. The peers had the same decks, 40 clients and no writer. DuckDB had 64 GiB, and Hyper 80% of the memory.
In each build's checkout:

```sh
cargo build --release --locked
compare="bench/benchmarks/compare.py --seed 283 --draw 9283 --rounds 1"
$compare --dir DIR/claims_aside claims_aside 10000000 target/release/ledgerline:5    # or duckdb:5 or hyper:5; the others as in the first table
```

## Limits

- Runs are short, 7 to 10 s for Ledgerline, 13 to 15 s for DuckDB and 17 to 21 s for Hyper, so the first queries and the last stragglers weigh much.
- The data is small and all cached, with one seed and one draw. The rates cannot be set beside those published for more rows.
- The seed and the draw differ from those of [the first changes](first-speed-changes.md). The old build's 1.57 times DuckDB here and the 1.63 there were not measured on the same data or queries.
- `kestrel` was not run, nor anything from disk or on separate machines.
- The changes were timed together, so this says nothing of what each gains by itself.
