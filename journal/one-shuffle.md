# One shuffle: pages, hosts and hot keys

## The problem

Partitioning, sockets and spill took a quarter to a third of every workload, and more in a larger cluster. A profile of joins off their keys, with 12 million rows, divided it so:

| Share of all time | 8 segments | 32 segments |
| --- | ---: | ---: |
| Sockets, their threads and wake-ups | about 23% | about 40% |
| Narrowing, sorting, joining, gathering, packing and widening | about 16% | about 18% |
| The allocator and page faults, for all operators | 9% | 8% |

So messages cost more than copies. Each worker had a buffer of its own, cut into a message for each receiver. And on 32 segments a large run-time filter was made, sent to
all of them and then switched off, since it was too small to drop anything.

**The floor.** Here plain C scatters a row in 4.6 ns, and loopback carries 2.2 GB a processor second. That is about 10 ns for a row of 12 bytes, and 18 for one of 30.

## The result

[shuffle.py](../bench/benchmarks/shuffle.py) with 48 million rows, on a quiet VM of 32 cores. These are processor seconds: the medians of three alternating runs of 705cb19a and 52863b82. Both clusters gave the same answers.

| | Before: 8 segments | 32 | After: 8 | 32 |
| --- | ---: | ---: | ---: | ---: |
| `sparse_key` | 7.6 | 10.5 | 6.1 | 6.6 |
| `text_key` | 14.0 | 19.5 | 13.2 | 14.3 |
| `uuid_key` | 14.1 | 19.7 | 13.5 | 13.5 |
| `text_anti` | 13.9 | 16.8 | 12.7 | 13.2 |
| `three_way` | 11.8 | 14.3 | 9.7 | 10.3 |
| `dense_dimension` | 5.1 | 7.1 | 4.7 | 5.9 |
| `uuid_dimension` | 2.7 | 5.0 | 2.8 | 3.5 |
| All | 69.3 | 94.8 | 61.9 | 67.0 |
| 32 over 8, in each run | | 1.37, 1.29, 1.37 | | 1.07, 1.11, 1.06 |

In the same runs, on 8 segments with 12 million rows, in processor milliseconds and (elapsed):

| | Before | After | The same, spelled to avoid the cliff |
| --- | --- | --- | --- |
| A grouping that moves 8.8 million rows | 1,406 (54) | 1,297 (53) | |
| One rare key makes 60 million pairs | 828 (179) | 1,069 (92) | |
| A semi join on two skewed keys | 1,322 (62) | 480 (40) | 457 (41), and 527 (28) before |
| Two left joins, the second on the first's nullable key | 815 (41) | 450 (33) | 330 (19) |

The figures below for each change by itself are from a machine that was loaded several times over. Neighbouring runs there differed by a tenth.

## Pages

**A value is written once, to its place in its receiver's page** ([scattering.rs](../crates/model/src/scattering.rs)). That replaces sorting positions, joining the batches and gathering.
A page is a message, and is stored unopened as part of each bucket. The bytes on the wire have not changed, so builds of both kinds can be mixed.

| Nanoseconds for a row of 12 bytes, in a kernel by itself | Sort, join and gather | Scatter | Scatter, fetching each cursor's next line |
| --- | ---: | ---: | ---: |
| 200,000 rows, 8 targets | 3.2 | 2.4 | 2.2 |
| 200,000 rows, 512 targets | 3.7 | 2.9 | 2.7 |
| 550,000 rows, 2,048 targets | 4.3 | 9.1 | 3.2 |

I first built it without the fetch, and it was slower than what it replaced: 12% of the profile against about 8.

**A site's workers share one buffer** ([buffer.rs](../crates/executor/src/operators/motion/buffer.rs)), so messages are as many times larger as there are workers. With the scatter as it first was, and without
run-time filters, that took the deck on 32 segments from 14.3 s to 12.1, and did nothing on 8. One worker then sent all the last rows, which is my explanation of the 28 ms that became 41 above.
The workers now share those out. That came after the quiet runs, and is not measured.

**A large Bloom filter must drop more rows than it is made of.** One made of 6.9 million keys, to drop 5 million rows, cost `sparse_key` 19% on 8 segments and 40% on 32.

**How near the floor is it?** Not near. The two motions of `sparse_key` cannot be timed apart from its join, but by the profile moving takes about 45% of it. That is some 35 ns a row on the quiet VM,
whose 32 threads each run at about half the speed at which the floor was measured. So it is about twice the floor. A row is still hashed, narrowed, scattered, copied into its frame, checksummed twice,
copied twice by the kernel, and widened. A spilled row is also joined and packed again.

Reasoned, and not built:

- **Two scatters that each fit the cache**, by receiver and then by partition. It makes as many passes over integers as before, and one more over strings.
- **Pooled pages.** Allocation for pages and frames is about 3% of the profile, and lists of freed blocks [gave 1%](partitioning-once.md) before.
- **Pages as the spill form.** A partition would be read back in runs of a few kilobytes, one from each page, which no disk bears.
- **Credit that rides on the rows going the other way.** Requests, grants and their wake-ups are about 6% on 32 segments.

## Hosts

The [grid](../crates/plan/src/grid.rs) knows how many consecutive segments share a host. Its tree enters each host once, and a motion [may go by host](../crates/plan/src/host_routing.rs): across the network to one
segment of each host, and from there within the host, uncompressed. These are 12 hosts of 4 segments in network namespaces, with TLS and 12 million rows. Each is the median of three alternating runs.

| | MB between hosts, without `host_routing` | with | Processor seconds, without | with |
| --- | ---: | ---: | ---: | ---: |
| `sparse_key` | 265 | 195 | 2.23 | 2.26 |
| `text_key` | 318 | 232 | 4.57 | 4.00 |
| `uuid_dimension` | 73 | 28 | 0.83 | 0.80 |
| A join to 37,000 rows | 10.8 | 7.1 | 0.46 | 0.48 |

On 32 segments on loopback, three joins to a broadcast of 120,000 rows took 9 to 17% less. Nothing was measured on 48 hosts. There a segment has 47 peers in the first leg and not 15, so
only redistributions with 8,192 rows for each pair of segment and host go that way. The second leg still passes through a socket and a second scatter.

Memory shared within a host was not built. It would let a host build one table for its four segments, but each would count it against its own cap, and must outlive the death of the one that made it.

## Packed tables for any keys

A [perfect hash](../crates/executor/src/operators/join/perfect_hash.rs) makes sparse, composite and string keys dense, for a byte a key, and the keys are packed beside the other columns to confirm matches.
Short strings that are too varied to number are padded. On 32 segments, with 120,000 rows that are each probed three times on a segment, against a broadcast by host:

| Processor ms | Rows | Packed |
| --- | ---: | ---: |
| Sparse integers | 412 | 346 |
| Text | 596 | 597 |
| UUIDs | 596 | 585 |

So for strings it only breaks even there, and the others wait while one segment packs. I expect it to gain where tables are larger beside their probes, which was not measured.

The planner charged a packed table for crossing the network even in a cluster too small to charge motions for that. Without the charge, a join to 2 million dense keys on 32 segments is packed, and takes 553 ms instead of 852.

## When a table cannot be packed

Its rows were broadcast, however many. Now, if they are more than a segment's share of the probe side, both sides are redistributed ([build_once.rs](../crates/executor/src/runtime/build_once.rs)).

A capped broadcast may do that only if nothing above relies on where its rows lie. Holding packed tables to that would lose the plans that [gain most](scaling-further.md#bounding-the-fallback-of-a-packed-table).
So where something does rely on it, each probe row carries its segment's number, and the result is sent back. Standby motions in the plan would have made every such join carry that column.
Instead each segment makes the other join for itself, when it is needed. Its price is that EXPLAIN does not show those motions, and admission has not counted their buffers.

## Keys that explode

A key with 1% of the build side and 0.05% of the probe side is hot on neither, yet its pairs were all of the work. Replicating its build rows would need all of them, and they have been sent by the time that anybody knows.
So the roles are [turned round](../crates/executor/src/worker/hot_keys.rs): a sender keeps a key's later build rows, and probe rows with that key are broadcast. The busiest segment made 14 million of the 60 million pairs, and not all.
It takes 29% more processor time on the quiet VM, which I put down to more of its threads being busy at once. It serves only inner joins whose rows may lie anywhere.

At first it served every such join, on the belief that a common hash always makes many pairs. That is not so if the rows are placed by only one of several keys, or if the matches are looked up by range.
On 16 segments, with 1.6 million rows a side, a range join within 400 keys then moved 7.4 million probe rows, and a join on three keys 7.6 million. The factor grows with the cluster, so those joins no longer look.

## Two plans

**A left join's copy of a key** is either NULL or equal to the key, and a row with a NULL key can lie anywhere. So the next join on that copy moves nothing.

**A semi join's keys may meet before they are broadcast.** Each segment dropped its own repeats, but every segment had the same keys, so 2.4 million rows were broadcast for 294,000 keys.

## The thresholds in use

Filters, packed tables and, beyond 32 segments, plans go to one segment of each host, which passes them on.
From 16 segments a broadcast goes by host: its first leg crosses the network to one segment of each host, and its second stays within that host.
So does a large redistribution, beyond 32 segments and up to 64 hosts. With collectors, a small motion costs each segment four messages at any size.
