# Either copy answers

## The problem

Every query runs on every segment and waits for the slowest. So one host of eight at half speed took away over 40% of the throughput, where its
share of the processors is 6%. A dead host's four segments went to four neighbours, which then had five each and set the pace for all.
Meanwhile every mirror held every committed file, had a cap of 256 MiB, and did nothing.

## Where load can go

Work can move only from a segment's primary to its mirror. A host's four mirrors are on the next four hosts, one on each, so the hosts form a ring in which
each can hand up to four segments forward. That is Gamma's chained declustering with a wider chain. The ring is connected, so any excess can be spread
over all the hosts, and the placement did not need to change. With one segment a host, the chain is one wide and the argument still holds.

## Safety

[protocol.md](../docs/protocol.md) has the argument, as point 12. Little was new, because a stamp already made a copy prove its snapshot, and mirrors already got the horizon.

- **The copy checks for itself** that it is the process named, is a member, and lacks no file. The leader's knowledge only saves retries. The simulation
  sends every read to the mirror too, whole or not, and a planted bug that lets a tail answer is caught.
- **Only a mirror at home, beside a primary at home, gets readers.** Any other is due to be replaced, and the replacement waits for its readers. The price is that a dead host's
  stand-ins never answer. The 24 segments that still have both homes are enough to spread the load at 8 x 4.
- **Admission did not change.** It already promises each query's minimum on every segment, and a query takes one copy of each. Counting each copy apart would admit more,
  but a failover would then put both copies' queries in one process.
- **Commits** share a mirror with queries exactly as they share a primary: workers have threads of their own, and the pool leaves room for the rest.

## The signal

This signal and the policy below have been replaced by [the hosts' speeds](hosts-by-their-speeds.md), because they took some 80 long queries to settle. The load still sets the [weights](uneven-hosts.md#weights).

A host's load is the mean number of query tasks that are running or ready to run there, by the clock on the wall. The scheduler adds up each task's time
from ready to done, and the heartbeat's reply carries the rate. That costs no message, and no clock reading that was not already made.

Considered, and not built:

- The leader's own count of outstanding jobs. Sites go through a query's phases together, so a quick host holds its job as long as a slow one.
- How long a job lagged its peers. It comes only when a query ends, and it cannot tell a skewed query from a slow host.
- The kernel's pressure figures. They miss a slow clock, and on one machine they are not by host.

## The policy

Each segment has a share of its reads that go to the mirror. Twice a second the share moves by the imbalance of the two hosts' loads, less a constant that leans it to the primary.
No host's speed is ever estimated: load diffuses until no primary's host has over a fifth more than its mirror's. A step is smaller when few queries have started since the
last, so that queries of minutes do not make the shares overshoot. That part is reasoned and unit-tested; the queries measured here take seconds.

A query cannot take half a segment. At 8 x 4 with one host halved, the others should have 4.27 each, and a host with 5 would allow only 85%. So the rounding errors are carried
from one query to the next, by host and by size of query, and the queries that run together overload different hosts. A query costs the leader one more map lookup for each segment, and a few more where the share is above zero.

Five settings were tried with one host halved, one run of 600 queries each. The machine's own speed wandered by 10% between runs, so the last column says more than the throughput.

| Lean | Gain | Load divided by | Queries an hour | Processor time on mirrors | Available processor time used |
| --- | --- | --- | --- | --- | --- |
| 0.15 | 0.15 | nothing | 64,660 | 12% | 87% |
| 0.05 | 0.15 | nothing | 59,673 | 17% | 85% |
| 0.15 | 0.15 | the host's jobs | 63,243 | 15% | 86% |
| 0.05 | 0.07 | the host's jobs | 67,991 | 13% | 88% |
| 0.10 | 0.30 | their square root | 60,725 | 21% | 84% |

We had guessed that equal time for each job would beat equal queues. It did not show. A high gain or a small lean chased noise onto the mirrors, and even with the first setting
an even cluster spent 9% of its processor time there. The variants were a few lines behind environment variables, and were not committed.

So a share may now fall to -0.2, and only a lasting imbalance moves a read. That allowed a lean of 0.1, with a gain of 0.1. The lean compounds at each hop, so it limits how far load travels. In the
unit test's model of 48 hosts, a half-speed host's work reaches 8 others at a lean of 0.15 and 12 at 0.1, which gives 92% and 93% of the ideal. A large cluster therefore still loses about 7% to one such host.

## Measured

```sh
bench/benchmarks/uneven.py --rows 60000000 --via sql --decks 4 --draw 7 --backfill-rate 1536KiB
```

8 hosts x 4 segments on a VM of 8 cores, one core for each host, with the data in memory. The half-speed host had a cgroup quota. Three alternating runs of 400 queries, with 40 clients and the writer.
No answer was wrong, none failed, and no process passed 99 MiB.

**The VM's own speed nearly doubled during the runs**: the same queries took 109 processor seconds at first and 65 at the end. So the ratios of throughput are poor evidence, and some exceed what is possible.
The last two columns count the cores that the cluster kept busy instead. That is immune to the drift, but blind to any extra work that reading mirrors causes.

| Case | Rule | Thousands of queries an hour | Median, against even | Cores busy, median | Against even |
| --- | --- | --- | ---: | ---: | ---: |
| even | off | 95, 117, 127 | | 6.75 | |
| even | on | 93, 139, 165 | | 7.25 | |
| one host at half speed | off | 54, 83, 86 | 71% | 4.43 | 66% |
| one host at half speed | on | 85, 111, 118 | 80% | 6.46 | 89% |
| one dead, during backfill | off | 109, 116, 125 | 99% | 5.84 | 87% |
| one dead, during backfill | on | 125, 134, 136 | 97% | 6.44 | 89% |
| one dead | off | 116, 131, 121 | 103% | 5.86 | 87% |
| one dead | on | 126, 141, 123 | 90% | 6.45 | 89% |

- With a half-speed host, the rule gave 1.34 to 1.57 times the throughput of the run just before it. Against the even run of the same round it kept 92%, 80% and 71%, so **the target of 88% is not shown**.
- With a dead host it gave 2 to 8% more, and during the backfill 9 to 16%.
- The even cluster is not quite even: the leader shares its host's one core. The rule moves work off that host, so 5 to 6% of the processor time was on mirrors, against 1%.
- The writer's slowest transaction took 4 to 9 s with the rule on, and 5 to 13 s with it off.

## Not measured, and not understood

- 240 million events, more than 8 hosts, separate machines, and a page cache that holds only part of the data.
- Backfill at its full rate. A copy held 36 MB, so the rate was cut to make it last for a run, and it then cost almost nothing.

One run of the fault check with mirrors forced failed, because reads hung after a slow network had recovered. The cause was older than this work: see [a link that crawls](a-link-that-crawls.md).
