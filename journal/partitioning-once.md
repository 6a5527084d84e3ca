# Partitioning once

## The problem

After [rows were narrowed](moving-rows.md), a moved row was still sorted by its receiver, sent, widened, hashed again, sorted into one of
64 buckets or join partitions, and often written to that bucket's own file. With 40 clients on `reconciliation`, `perf` with call graphs put
17% of all processor time in the two sorts and the joining of their runs, and 10% in spill files. Most of the latter was the kernel opening,
extending and closing many small files.

## What was chosen

**A buffer is sorted once, when it is emptied** ([scatter.rs](../crates/executor/src/rowset/scatter.rs)). It used to sort each batch as it came and
join the runs later, which costs more the more targets there are: 512 targets leave 8 rows in a run. Now batches are only narrowed, and a counting
sort of the whole buffer costs about the same for any number.

**So the sender can sort by partition too.** The segment comes from the low bits of the distribution hash, and one of 64 partitions from its top bits
([placement.rs](../crates/executor/src/rowset/placement.rs)). A message says where each partition ends, in 256 bytes. Through relays, the partition travels in
the column that already named the receiver, and the relay's sort is the one that uses it. This is the rule `partitioned_motion`. It applies where a
redistribution feeds a large window, grouping or join on some of that operator's keys, which every site finds from the plan.

**The operator stores messages unopened** ([partition_store.rs](../crates/executor/src/rowset/partition_store.rs)), and reads a partition by widening one run
of each. A message of under 1,024 rows is sent as unsorted, and the receiver gathers such rows and sorts them by the same hash. So is a join's other side,
if it comes from no motion. Buckets and join partitions were two mechanisms, and are now this one.

**The partitions share one spill file**, written half a megabyte at a time. This is what 32 MB cost the kernel, on ext4 under Linux 7.3:

| Files | Bytes in a write | Write, read and close, in ms |
| --- | --- | --- |
| 64 | 17,000 | 56 |
| 64 | 50,000 | 31 |
| 1 | 17,000 | 38 |
| 1 | 270,000 | 16 |
| 1 | 262,144 | 12 |
| 1, reused | 262,144 | 8 |

Aligned writes and reused files would each save under 1% of a deck more, and a reused file's pages would in time be written to the disk for nothing.
After 96 MiB or 4,096 blocks each partition gets a file of its own as before, since the shared file's index is in memory and a disk prefers long reads.

**Many workers borrow memory for their buffers.** A motion's 2 MiB are divided among its workers, so eight of them sent messages of 32 kB, whose runs are
too short. Each may now grow to 1 MiB with spare memory, as part of `elastic_motion_buffers`.

**A join whose rows come sorted is partitioned sooner**, above 3 MiB of table and not 8, and for rows of up to 128 bytes and not 56. That is a guess between two
settings that measured alike. It does not apply to a set of keys, which would stop dropping its repeats; a test caught that.

## Measurements

All are processor seconds on a VM of 8 cores with 8 segments, without a writer. The same build varied by up to 20% over an hour, so only neighbouring runs
are compared, and a difference under 5% means nothing. `reconciliation` had 30 million rows, `scattered` 100, `kestrel` 50 and `wide` 2.

| A deck, with 40 clients | Before | After |
| --- | --- | --- |
| `reconciliation` | 93.5 | 78.1, 79.8 |
| The same, with 8 threads for each segment | 95.7 | 82.0 |
| `scattered` | 42.7 | 38.1 |
| `reconciliation`, an hour later, with other changes merged | 106.6 | 86.8 |
| `scattered`, likewise | 46.7, 44.9 | 44.1, 43.0 |
| `kestrel` | 13.5, 14.5 | 13.5, 14.4 |
| `wide` | 60.2, 49.2 | 50.1, 52.7 |

| One query | `subledger_to_ledger` | `margin_deciles` |
| --- | --- | --- |
| 6 clients, before and after | 4.5; 3.2 | 4.7; 3.3 |
| 6 clients through relays (`grid_width = 3`), without and with `partitioned_motion` | 4.8, 4.5; 3.9, 3.5 | 5.6, 4.9; 4.1, 4.0 |
| Alone with 8 threads, without and with `elastic_motion_buffers` | 3.7, 3.8; 3.5, 3.0 | 4.6, 4.4; 4.1, 3.7 |

By its switch alone, in one pair of runs each, `partitioned_motion` took `reconciliation` from 98.2 to 86.3, and did nothing for `scattered`: 46.0 and 47.6.
In one run of two decks on this VM, DuckDB took 27 s for a deck of `reconciliation` and 21 s for one of `scattered`, where we took 11.3 and 5.4 to 5.9.
Its 40 clients had only 8 cores and 32 GB, and our lead has been smaller on a larger machine.

Nothing was measured between machines, or at 192 segments.

## Tried, and not kept

The first four are in commit a02efaed. They are judged by their share of a profile, which repeats better than the times do.

| Option | Result |
| --- | --- |
| Lists of freed blocks of 8 to 256 KiB in front of jemalloc | Allocation fell from 6.9% to 5.5%, which is too little for more unsafe code inside the guard. |
| Writing each string to its place, instead of joining the batches and gathering | 3.9% against 3.4%, with the zeroing. |
| Finding a group's distinct values in rounds, without branches | 15.5% of `postings_per_order` against 14%. |
| Putting a sorted bucket in order a whole column at a time | Gathering stayed at 5 to 6% of `dwell_time`. |
| 256 partitions | `postings_per_order` 7.9 and 7.5 against 6.8 and 6.3. The others did not gain. |
| A store keeps half of its query's share, not a quarter | 78.9 and 80.9 against 79.8 and 76.1. |
| Three times the allowances, as a large cluster has | 79.6 and 76.3 against 83.7 and 78.1, and nothing on `scattered`. Each motion would be admitted with 2 MiB more. |

I expected branches and the allocator to be what was left. But in each of the first four, the time only moved to the next place that touched the same
memory, so I now think that what pays is to make fewer passes over the rows.

## Not done

- Moving and spilling are still about a third of `reconciliation`, and half of that is the kernel's copying and waking.
- A grouping that feeds a join on the same key reads its buckets in the order of the join's partitions, yet the join stores those rows again.
- A grouping that is expected to have many groups stores its rows as they come. If it really has few and the senders did not combine them, it spills what a table would have absorbed.
- Text travels spelled out, a self join shuffles twice, and a join's index still takes 32 bytes a row.
