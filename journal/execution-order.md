# Execution: phases, threads and motions

Measurements are from one 32-core machine that other work kept at a load of 70 to 140, with 4 hosts x 2 segments and
the close's data at 30 million events unless it says otherwise. Wall times are therefore rough. Processor time is
the sum over the eight primaries.

## Who decides what runs next

Motions deadlock when one site waits to send to a join that another site is still building. Three ways out were
considered. This choice was reasoned, not measured.

- **Every stage at once**, as Greenplum does. It needs rules to prefetch or materialise inner sides, and all of a
  query's operators hold memory together.
- **The coordinator starts each stage.** Two messages for each site and stage, and a round trip before each of a short
  query's joins, on the one process that does not scale out.
- **Every site derives the same list of phases and walks it alone.** No messages. A site that is ahead waits for credit.

We built the third. `crates/executor/src/runtime/phases.rs` argues why it cannot deadlock. What it gives up: a plan cannot
change between stages, and two independent build sides never overlap. A query that touches one segment and
joins two small tables takes 0.6 ms of that segment's processor, network included.

**What the argument missed.** A hang-up travels back on the sender's connection, so a sender that had found no rows
never heard it. `LIMIT 1` over a filter of an endless series ran for ever, in a test written for that case. A sender
that has run for 100 ms now says hello to its receivers (`9a5650e`). Doing so at once would add a message for each
pair of sites to every motion.

## Which query gets a thread

Tasks yield after 1 ms. A ready task is due at *now + min(4 x its query's processor time, 200 ms)*, and the earliest
runs. With `HANDICAP_FACTOR` set to 0 that is plain round robin. Three alternating runs of

    bench/workloads/closebench.py run --rows 30000000 --clients 40 --decks 4 --read-only

| Seconds | round robin | with the handicap |
| --- | --- | --- |
| short, median | 0.047, 0.036, 0.031 | **0.027, 0.015, 0.018** |
| short, p95 | 0.120, 0.112, 0.086 | **0.097, 0.048, 0.046** |
| heavy, p95 | 3.1, 2.2, 2.4 | 2.4, 2.0, 3.0 |

Short queries take about half as long, and the cost to heavy ones is lost in the noise. The constants were not tuned.

## What a redistribution costs

In the first profile of the close, choosing segments was 3.2% of all processor time and sorting rows by receiver
2.1%: each more than the joins' look-ups (0.8%).

**Jump hash**, [since replaced](work-per-row.md), divides, and branches on the hash. Nanoseconds a row, best of 15 on random hashes:

| Segments | one at a time (`f3bf52a`) | in rounds, compacting (`bde3593`) | 16 lanes until all are done (`7cf2a3e`) |
| --- | --- | --- | --- |
| 8 | 23.9 | 8.7 | **5.9** |
| 192 | 47.4 | 17.7 | **11.0** |

**Sorting by receiver.** The guess was that the counting sort was slow, and that one bit mask for each receiver would
beat it. It did not: 2.2 ns a row against 4.2 for 8 receivers, and 1.3 against 63 for 192. What helped was to sort each
batch as it arrives, rather than to join a megabyte of batches and gather from that (`3ad9734`; the other way is in
`f3bf52a`). Together with the lanes, a join that moves all 30 million events went from 3.14 s of processor to 2.55-2.75.

**Messages.** In that join, run alone, 37% of the time was then in the kernel, much of it waking threads. Letting a message
hold eight batches, and waking one reader for it rather than all, gave only about 5% (2.62-2.69 s to 2.49-2.51). A moved row
still costs about 80 ns in all when each sender splits its buffer four ways, so the cheapest motion is still none.

## Keeping a load in order

Scans skip blocks by their ranges. We assumed that a load would keep its order well enough by itself, and then
measured the median span of dates in a stored block of 4,096 rows:

| Days | senders left alone | in step by rows | in step by messages (`725b8dc`) | if sorted |
| --- | --- | --- | --- | --- |
| `shipment`, by `INSERT ... SELECT` | 59 | 16 | **12** | 8 |
| `invoice_line`, made from it | 147 | 34 | **24** | 3 |
| `invoice_line`, by COPY, 10 million events | 70 | 35 | not run | 10 |

Senders drift apart in proportion to the length of the load. A receiver that feeds an `Insert` now reads from the
sender that is furthest behind, and its senders use a quarter of the buffer (as in both middle columns). A strict rule would
deadlock, so it waits 100 ms at most, and gives up if that keeps happening. The load took 3.6 s before and 3.2-3.9 s after.

For the same reason a phase that writes has one worker on each site, since workers take morsels that lie far apart.
That was reasoned, and it makes loads slower on a cluster with few segments and many cores.
