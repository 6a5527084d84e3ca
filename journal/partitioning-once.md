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
