# Small motions in a large cluster

## The problem

[scale.py](../bench/benchmarks/scale.py) has one machine's cores serve 6 hosts of 4 segments, and then 48 with eight times the rows. On a VM of 8 cores,
with 15 and 120 million events of `scattered`, the 48 hosts had 55% of the efficiency of the 6. A query took 2.6 processor seconds and 15,300 messages.

The profile was flat, and even stubs such as `epoll_wait` showed in it. A process that wakes among 400 others finds nothing in any cache. The sockets' threads
took 29% of all time, or 50 µs for each message, and I put the whole cost of a message at about 85 µs. That explained two thirds of the gap, so I counted messages:

- A relayed motion cost each segment 26, even for ten rows.
- After 100 ms a sender greeted each receiver, so that they could hang up on it. Under load every motion takes that long.
- A receiver's part of a full buffer was 64 kB, and its allowance 32. So each such message came with a request and a grant.

## What was chosen

Each line adds to those above it. They are single runs of one deck with 40 clients, and the same build varied by about 5%.

| A query of `scattered`, 48 x 4, 120 million events | Queries | Processor ms | Messages | Task switches |
| --- | --- | --- | --- | --- |
| Before (three runs) | short and medium | 1,543 to 1,607 | 10,300 | 8,100 to 9,200 |
| A motion that fills a sink greets after 3 s; a copy's upkeep leaves the main thread | | 1,311 | 7,672 | 6,613 |
| Collectors | | 1,172 | 4,268 | 6,658 |
| One socket thread where segments outnumber cores | | 1,100 | 4,184 | 4,909 |
| Before | all | 2,598 | 15,265 | 14,126 |
| All the above, relays that do not widen, and a shared rate for the scrub | | 1,937 | 7,494 | 7,817 |
| Three times the allowance | | 1,807 | 6,141 | 6,731 |

**Collectors** ([collector.rs](../crates/executor/src/operators/motion/collector.rs)). In each leg, a sender that ends with under 128 kB hands its rows to one segment of its row or column,
which sends them with its own. A small motion then costs a segment 4 messages, and its rows move four times. Each sender decides from the rows that it has,
so a wrong estimate costs only four more messages. The alternative was to plan such motions through the hubs, for 2.6 messages. I did not build it, because an underestimate would then put a large motion through 12 segments.

**Larger allowances** let a receiver hold 2 MiB for each leg in place of 1, and admission counts that. Loads keep the old size.

**A relay sorts rows as they came**, without widening and narrowing them again. This was not measured alone; the profile suggests 2%.

**The scrub** read 5 MiB a second for each of 384 copies from one disk. Hosts on one machine now share 80. That changes nothing on a real cluster.

The late greeting has a price. If every receiver of such a motion has an empty build side, and the senders find no rows, they now work on for 3 s and not 0.1.

## Tried, and not kept

| Option | Result |
| --- | --- |
| `SCHED_BATCH` for sockets and workers | 1,468 and 1,514 ms against 1,543 to 1,607. With one socket thread, 1,110 against 1,100. |
| Twice the motion buffer, and so twice the handover | 978 against 1,100 before the larger allowances, and 1,773 against 1,807 after. |

These were only reasoned about:

- **Relays that forward opaque pieces.** A sender would cut its buffer into 192 pieces, of about 150 rows in a medium query, and each piece has a cost for every column.
- **A copy of each dimension on every host.** It saves the broadcast but not the hash table, which each segment would still build from all of the rows. At 20 million shippers that table fits no segment.
- **One tick for all of an idle copy's timers.** It would save about 12 of its 30 wake-ups a second, but changes the timing of the probes that find broken links.

## What I got wrong

I tuned on a quarter of the intended rows, because that fitted the VM, and took messages for most of the gap. They were, there. With 480 million events
on 32 cores, `kestrel` sent a third fewer messages than before and was only 7 to 22% faster. [runs/scale.md](runs/scale.md) has those runs.

With `--rows-per-host 20000` nearly all of a query's cost is fixed. For `kestrel` on the VM that is now 1.7 ms on each of 24 segments and 2.7 on each of 192, so 0.5 processor
seconds. A query took 1.4 s there with 120 million events, and 3.7 to 5.1 on the 32 cores with 480 million. So at the intended size, about seven eighths of the cost grows with the rows.

At that size no one cost stands out. In the medium queries the sockets' threads take 22%, and no function more than 3%. The gap is in the queries that join a dimension which
grows with the cluster: `history_by_industry` builds a table of 480,000 shippers on each segment, to probe it with 2.3 million rows, and `dozen_joins` and `contract_accrual` move their facts
twice. The planner chooses rightly between those: four such queries took 10 to 11.5 processor seconds each on the VM, and 20 with broadcasts switched off. Doubling the buffers made no difference there either.

## Not done

- **Sharing a broadcast's hash table between a host's segments**, or keeping it between queries. Only that would take away the largest cost that grows with the cluster.
- **Credit still costs messages** in a large motion: a refill for each, or a request and a grant. Both could ride on the rows that go the other way.
- **A short query costs each segment 1.4 ms** on that VM at 192 segments, of which decoding and forwarding the plan is about a twentieth. The rest is spread over cold code.
- **Heartbeats and prepares** still go from the leader to each copy.
