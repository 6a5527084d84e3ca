# Failover on separate machines

The aim was 8 VMs of 4 cores. What we could get, for twelve minutes, was **3 VMs of 2 cores**, each with 4 segments and a coordinator,
and a fourth for the clients. So **throughput on 8 machines with one dead, which should stay at 70%, has not been measured.** Every
figure here is from one run. These VMs' traffic goes through tunnels that use their cores, and their speeds vary, by up to twice.

Each ran `ledgerline host` from one file, as `docs/deploy.md` says, with DNS-style names for addresses. The cluster was healthy within
a second. The systemd unit was not tried.

## The promises under faults

`python bench/promises record` ran throughout, and `check` was given the list of faults, with 10 s as the limit for a single one.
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

## The close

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
