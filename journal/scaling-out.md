# Scaling out: what 2 billion events on separate machines found

[runs/scale.md](runs/scale.md) has the results, and [many-segments.md](many-segments.md) the grid. This is the way there.

## Machines

We asked for 48, and could have 14. Two measurements were open to us: one host on each of 12 machines, or the
customer's 48 hosts packed four to a machine. We chose the second, since what we feared grows with the number of segments and not of machines. It
flatters the network by a twelfth, and cannot show a machine's own death at that size. The first runs were on 8 VMs of 4 cores, six hosts to each.

Checking was the other problem: DuckDB takes about 6 core-hours for 300 queries over 2 billion events. `bench/benchmarks/answers.py` has several machines work the answers out once.

## Runs

| Build | Machines | Queries/hour | Writer's p95 | What it showed |
| --- | --- | --- | --- | --- |
| c96041f | 8 x 4 cores | 3,026 | 80 s | Right, and under the cap. The writer's COPY [queued behind long queries](admission.md). A join broadcast 600,000 rows to 192 segments. |
| d86766b | 8 x 4 | 3,604 and 3,763 (100 queries) | 10 and 19 s | Under faults, one COPY failed with 53200. A load of files queued for 64 s. |
| 98cb9ba | 12 x 8 | 13,877 | 2.0 s | Motions priced by the bytes that change machines. Two COPYs failed with 53200. |
| 2973640 | 12 x 8 | 13,664 | 3.4 s | Receivers reserve only what they buffer. It has not been seen since. |
| e5a0e20 | 12 x 8 | 13,102 | 2.9 s | |

The 53200 never showed on one machine. A receiver reserved its whole megabyte, a relayed COPY has five receivers, and admission had counted only its
few rows. That was more than the benefit of the doubt allows, but only mattered when the pool was full. We found it by reading, from a log line that said the job had lasted 10 ms.

## Where the other 42% goes

Each query alone, in seconds, one run each:

| | 6 hosts | 48 hosts | | | 6 hosts | 48 hosts |
| --- | --- | --- | --- | --- | --- | --- |
| `revenue_rollup` | 0.09 | 0.78 | | `top_shipper_trend` | 0.22 | 0.56 |
| `dozen_joins` | 0.32 | 1.28 | | `customer_reach` | 0.42 | 1.05 |
| `history_by_industry` | 0.37 | 1.39 | | `rebate_threshold` | 1.62 | 3.80 |
| `receivables_aging` | 0.59 | 1.86 | | `contract_accrual` | 0.90 | 1.71 |
| `unbilled_deliveries` | 0.44 | 1.24 | | `dwell_time` | 0.47 | 0.61 |

- **Dimensions grow with the data.** 250,000 shippers can be broadcast to 24 segments; 2 million cannot to 192, so the facts move instead. The three worst all join them.
- **A relayed row moves twice.** Each query sends about twice as many bytes from each host.
- **The machines are not full.** At 48 hosts 26 to 39% of the cores sat idle, against 6% at 6 hosts. Every phase waits for the slowest of 192 segments, and the larger
  minimums let fewer queries in to fill the gaps. That is reasoned, not measured. Full machines would be worth about the missing 12 points.

We expected relaying by host to win on real machines, since it sends half as many bytes between them. It does not. At e5a0e20, one run each, in this order:

| `ledgerline.grid_width` | Queries/hour | Short p95 | |
| --- | --- | --- | --- |
| by host | 12,130 | 1.7 s | |
| square, the default | 14,371 | 0.95 s | 61% of 6 hosts, but without the 260 idle sessions |
| direct | 4,334 | | two queries passed the run's limit of 200 s |

Not tried, and most promising first: admitting by what a query's phase needs now; one copy of a broadcast table for each host, shared by its four
segments; and not waiting for the slowest segment between phases that do not depend on each other.

## A thousand hosts

The first try took 296 s and 22 elections to start, and no load ever finished. Every pair of hosts probed each other, so a million handshakes began at once; those that were shed were
tried again at every heartbeat. With only neighbours probing, it starts in 13 s and loads in 20.

It still collapses under 40 clients, as runs/scale.md says. Our guess at what is missing is for the leader to grow more patient when copies that it gave up keep turning out to be alive.
