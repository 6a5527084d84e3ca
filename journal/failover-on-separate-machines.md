# Failover on separate machines

Does a dead machine cost only its share? With four segments a host and mirrors spread over four others, those four carry five
primaries each, so a cluster that is as fast as its busiest host should keep 80%. The target is 70%.

These VMs' traffic goes through tunnels that use their cores, and their speeds vary, by up to twice. Each ran `ledgerline host`
from one file, as `docs/deploy.md` says, with names for addresses. The systemd unit was not tried.

## Eight machines

8 VMs of 4 cores with 4 segments each, and a ninth for the clients, at 8d412da (before TLS). The close at 250 million rows, 40
clients and the writer, the same 1,000 queries each time (`--seed 141 --draw 741`). **All 16,000 answers were DuckDB's, and none
failed.** The runs are in the order in which they were made, and each is compared with the healthy runs on either side of it.

| Run | Queries/hour | Of healthy | Short p95 | Slowest write |
|---|---|---|---|---|
| healthy | 51,705 | | 0.20 s | 1.0 s |
| *From here the clients of `bench/robustness/promises` work too.* | | | | |
| healthy | 44,119 | | 0.17 s | 1.1 s |
| a machine loses power 19 s in | 34,312 | 82% | 0.23 s | 5.3 s |
| **one dead** | 34,606 | **83%** (78% of the one before) | 0.28 s | 1.4 s |
| a new, empty machine takes its place 15 s in | 38,503 | 92% | 0.37 s | 4.1 s |
| healthy; healthy, with another table loaded to make backfill last | 39,197; 38,690 | | 0.24 s | 1.4 s |
| the leader's machine is cut off and loses power 19 s in | 26,406 | 68% | 0.27 s | 9.4 s |
| **one dead**, the former leader's | 27,206 | **70%** (of the one before) | 0.60 s | 5.1 s |
| a new, empty machine takes its place 30 s in | 29,718 | 77% | 0.46 s | 4.9 s |
| *From here the close is alone again.* | | | | |
| healthy | 45,086 | | 0.22 s | 1.2 s |
| a machine loses power 18 s in | 34,278 | 74% | 0.27 s | 5.0 s |
| **one dead** | 37,318 | **81%** | 0.24 s | 1.4 s |
| healthy | 47,302 | | 0.28 s | 1.4 s |
| the leader's machine loses power 17 s in | 35,461 | 75% | 0.21 s | 8.1 s |
| **one dead**, the former leader's | 39,554 | **84%** (of the one before) | 0.20 s | 1.2 s |

So one dead leaves 70 to 84%, and the worst run only just meets the target. In it, one machine was at 100% while the median was at 70%: the
coordinators are on the first three hosts and mirrors go to the next hosts, so it had a fifth primary as well as the new leader, the
checker's queries and our polling of `status`. The healthy runs themselves range from 38,690 to 51,705.

**During backfill**, from when writes were taken again until every segment had two whole copies:

| Lost | A copy holds | Backfill took | Queries/hour meanwhile | Of a healthy run's 23rd to 52nd second |
|---|---|---|---|---|
| a machine | 0.2 GB | 7 s | 23,800 | 53% |
| the leader's | 0.6 GB | 23 s | 23,900 | 64% |
| a machine | 0.6 GB | 24 s | 30,100 | 67% |
| the leader's | 0.6 GB | 32 s | 35,300 | 74% |

The first is lowest because every query under way had just started over. Three times the data did not make failover slower.

`bench/robustness/promises` recorded for 23 minutes, through two of the losses and both replacements by new VMs: 18,513 acknowledged writes, 27,756
reads and **no broken promise**. Reads and writes stopped for 4.5 s when a plain machine was lost, and for 7.6 and 7.3 s when it was the
leader's. A new machine had all of its roles back 4.5 s after it started with 1.4 GB to fetch, and 20 s with 4.9 GB. No copy passed
206 MiB, no coordinator 68 MiB, and no process was restarted.

Each machine sent 46 MB/s, for which the tunnels and the kernel took 1.1 of its cores, against 1.5 for the segments' own work.

### Again, with TLS

At e5a0e20, after [degraded hosts](degraded-hosts.md) and paged manifests, on 8 VMs of 8 cores. The close ran through the first three faults (3,000 answers, all right), and
`bench/robustness/promises` through all four: 2,304 acknowledged writes and **no broken promise**. Throughput with one dead was not measured again.

| Fault | Longest gap: reads | commits | The close's slowest batch |
|---|---|---|---|
| power cut, one machine | 4.3 s | 4.7 s | 5.6 s |
| the leader's machine cut off | 7.3 s | 7.7 s | 9.8 s |
| a machine's disk held to 10 operations a second | 1.0 s | 2.0 s | 3.7 s |
| power cut, all eight (from when power returns) | 0.8 s | 0.8 s | |

## Earlier, on three machines

3 VMs of 2 cores, each with 4 segments and a coordinator, and a fourth for the clients. Every figure is from one run.

### The promises under faults

`python bench/robustness/promises record` ran throughout, and `check` was given the list of faults, with 10 s as the limit for a single one.
The build was the `dev` profile, with probes given 2.25 s (now 2 s). A power cut drops what was not flushed. Each single fault lasted 12 to 20 s.

| Fault | Longest gap: reads | commits | Balanced again, after it ended |
|---|---|---|---|
| power cut, a standby's machine | 4.2 s | 4.3 s | 3 s |
| power cut, the leader's machine | 7.1 s | 7.1 s | 3 s |
| the same, and it returns with an empty folder | 7.1 s | 7.1 s | 4 s |
| power cut, all three, twice (from when power returns) | 1.0, 1.2 s | 1.1, 1.3 s | 1 s |
| a machine paused | 4.2 s | 4.3 s | 3 s |
| a machine cut off from the other two | 4.2 s | 4.3 s | 4 s |
| the same, one way | 4.2 s | 4.3 s | 3 s |
| a cut between the two that do not lead | 1.5 s | 2.2 s | 11 s |
| a machine's disk held to 10 operations a second | 0.7 s | **5.6 s** | 20 s |
| a machine's disk full | 0.7 s | 2.3 s | 1 s |

There were 5,260 acknowledged writes, 14 unknown outcomes that were looked up, and no broken promise.

The slow disk was under primaries as well as mirrors, and held three commits for 7.2 to 7.4 s, where the aim for a slow mirror is 5 s.
A slow mirror alone was tried only on one machine (`half-failures-and-power-cuts.md`). The empty folder was on the same VM, not a new one.

### The close

100 million rows, 40 clients and the writer, on the release build: `closebench.py run --decks 2`, the same 200 queries each time. Runs this
short end in a tail of heavy queries, so compare them only with each other. Two more clients read and wrote every segment five times a second.

| Run | Seconds | Queries/hour | Of the first |
|---|---|---|---|
| all up | 28.6 | 25,169 | |
| a machine loses power 7 s in; failover and backfill | 49.4 | 14,588 | 58% |
| one dead, backfill over | 37.4 | 19,253 | 76% |
| it returns empty 1 s in, and backfills | 32.5 | 22,177 | 88% |

Two machines of three should give 67% if they are equal and always busy, so 76% says that they were not, and is no evidence for eight.

- After the cut, reads stopped for 4.6 s and two-copy writes for 5.2 s. No reader saw an error. The close's own writer was rolled back
  once, and its slowest batch took 14.8 s.
- Every segment had two whole copies 19 s after the cut. In the 14 s of backfill only 26 queries ended, which is 6,700 an hour. That
  understates it, as every query under way had just started over, but backfill was too short to measure better.
- The empty machine fetched 1.1 GB, and had all its roles back in 12 s.
- Peak memory: 198 MiB for a copy (with six primaries on its host), 50 MiB for a coordinator, 13 MiB for a host.
- Every distinct answer of the four runs was checked against DuckDB: 0 wrong and 0 failed.
