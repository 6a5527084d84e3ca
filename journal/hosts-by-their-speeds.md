# Sharing reads out by the hosts' speeds

## The problem

[At 20 billion events](where-the-time-goes.md) the busiest host idled 7% and the median 29%. [Mirror shares](either-copy.md) followed the lengths of queues, a small step for each query, and were still
moving after 80 long ones. A queue says which host is last, but not by how much: the bottleneck has all of it. So the steps had to be small. Balance could give up to 1.3 times,
and no [saving in the motions](the-least-to-move.md#reckoned-and-not-built) over 4%.

## The design

| Step | How |
| --- | --- |
| Measure | Each heartbeat's reply says how busy the copy's processors were, by the kernel's count, its quota and its workers. Busy time is linear in the work. |
| Learn | The leader knows which hosts have each running query's jobs. A host that is busier than its jobs explain is slower. Speeds are means over 1.5 s, or up to 8 s among long queries. |
| Solve | Twice a second, the shares are those with which all hosts take equally long. A mirror costs 0.5% more, so most shares are 0 or 1, and the page caches hold about what they did. |
| Round | A query passes jobs along the chain, from the hosts that would finish last, and makes up for the queries that are running. |

Nothing is learned until some host has been 75% busy for 2 s, so hosts that wait for their disks move nothing. No read moves for a gain under 8%. A host below a fifth of the mean gets no reads.
Speeds drift back to even, on an idle cluster too, which tries such a host again. A query keeps its copies, unless it [runs in rounds](uneven-hosts.md), so this does not relieve a host within one.

## In a model

The unit tests run queries that go at the pace of their slowest job. These are the fractions of all the hosts' capacity that were used, before the changes for stalls below.

| A mirror costs more by | 1.5% | 1% | **0.5%** |
| --- | ---: | ---: | ---: |
| One of 48 hosts at half speed | 0.93 | 0.94 | 0.96 |
| One of 48 at a tenth | 0.94 | 0.95 | 0.97 |
| 48 hosts from 0.65 to 1.3, six long queries at a time; 0.69 on the primaries | 0.92 | 0.92 | 0.95 |
| Their jobs on mirrors | 16% | 19% | 26% |
| The same hosts, one query at a time | 0.83 | 0.84 | 0.85 |

Moving single jobs to a neighbour, in place of passing them along a chain, gave 0.89 and 0.81 in the first column. Letting the rounding use every segment gained 0.003, and put a third more on mirrors.

## Measured

`uneven.py` ran 8 hosts of 4 segments with 40 million events, on 12 cores of a machine whose other 20 were overloaded. The same queries took from 72 to 94 processor seconds,
so cores kept busy are better evidence than rates. The coordinator was not optimised, and took half of its host's core. So even the *even* case has one slow host.

| Thousands of queries an hour, with 40 clients and the writer | Even | One host at half | At a tenth | Busy share of the hosts without the leader, when even |
| --- | ---: | ---: | ---: | ---: |
| Queue lengths | 117 | 115 | 93 | 65 to 77% |
| Speeds, as first built | 141 | 130 | **64** | 87 to 89% |
| With stalls and backlogs allowed for | 112 | 109 | 99 | 85 to 88% |
| With quotas and shared processors too | 129 | 120 | 124 | 86 to 91% |

Each is one run. The writer made only three or four transactions in each, and its slowest took 6 to 9 s in all cases of the last two rows.

With six clients of long queries, and quotas from 0.35 to 1 core that sum to 4.6, queue lengths kept 3.72 cores busy in both of two runs. Speeds kept 3.85, and **4.31** once a used-up quota counted as busy.
That was 38,600 queries an hour against 33,200 and 29,300. Nothing here has run on separate machines.

## Wrong guesses

- **That running queries show where the work is done.** Those with a job on the slow host stall, and so make up most of what is running. It then seemed to do 2.5 jobs a query when it did one, and its speed stuck at a third.
  A query now counts for less once it has lasted far longer than its work.
- **That the memory should follow the oldest query's age.** A stall made it long just when it had to be short. It follows the estimated work.
- **That busy time is enough.** It stops at 100%. A queue of over twice the median now adds to it.
- **That equal readings move nothing.** Hosts that share their cores all read 100%, so their speeds wandered, and 7 to 8% of the work went to mirrors against 3% before. Among those, only a far longer queue now counts.

## What a review found

- **One lopsided query moved the reads.** Half a second with one host busy made it seem a quarter slower (computed), and an idle cluster never forgot that. Hence the 2 s, and the forgetting.
  The figures above are from before both.
- **The guard for shared processors missed idle hosts,** which named no pool, and counted a host as saturated when no task waited. Now only waiting tasks count there.
- **A segment that was alone on its host** relayed for every sender, each with the usual first allowance, for which no query is charged. That allowance now goes by the relay with the most senders.
- **The test of a busy host depended on the machine.** Its eight clients moved reads after 1.0 s with two workers and 1.4 s with six, and not in 12 s with the sixteen that 32 cores give. It now sets two.

Left as it is: shares assume that every query has a job on every segment. So a segment that is busy with queries sent to it alone is not relieved by its mirror, as it was by queue lengths.

## Heartbeats

An idle leader of 192 segments took 12% of a core here, and at full size 11% of two. About two fifths was the kernel's, and much of the rest was deciding for every segment 20 times a second.
A large cluster now decides four times a second, and the copies are called in four groups, so that wake-ups are shared.

That gave little: **10 to 14% less**, in two alternating runs of the unoptimised coordinator, and nothing on the copies. What is left is the cost of 768 calls a second.
One call for each host would remove seven eighths of those. It was not built: the leader would no longer try its own path to each copy, and with the load balanced the whole cost is 0.25% of the cluster.
