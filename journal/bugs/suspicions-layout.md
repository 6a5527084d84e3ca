# Suspicions about a cluster that changes

| Suspicion | What was tried | Outcome |
| --- | --- | --- |
| Beside writers of 2 to 13 s, a rebalance and a retirement do not end, and one shows a deadlock. | Four such writers on a hashed, a random and a replicated table of 4,000 rows, two of them updating, after [this fix](writers-that-overlap-keep-a-replicated-table-from-a-new-width.md). One run. | `rebalance` took 51 s and `retire` 67. All 60 transactions committed, and the longest wait was 8 s. |
| An open INSERT into a child keeps its parent from moving. | | [Fixed](a-load-into-a-child-keeps-its-parent-from-moving.md) |
| A standby that is held to 100 kbit/s stalls its clients. | Not staged at that rate. | See [the standby on a lossy link](a-standby-on-a-lossy-link-keeps-its-clients-waiting-for-over-a-minute.md). |
| The timeline's pages are all on segment 0. | Both of its copies were killed. | Writes to other segments, CREATE and DROP went on. AS OF and `keep_snapshot` gave 57P03 at once. Afterwards, moments from before and during the outage were right, and UNDROP worked. By the code, a tail of over 10 MiB is given up. |
| A dead disk gives a writer 40001. | Not staged. | A statement that is a transaction by itself [may get that](../../docs/protocol.md). It is not known whether those were such. |
| Queries queue again after each fault, for minutes if faults come every 20 s. | Not staged. | A query that loses a segment is run again. The 60 s are promised for one failure. |
| A join with eager aggregation gets no checkpoint and no handover. | Not staged. | By the code, a checkpoint lies only between an aggregate's two stages, and a handover needs one. Without it a failure costs time, and no answer. |

## `faults --growth` missed its moments

A run of 8 faults on `5f6cb71f` lost nothing and answered nothing wrongly, but failed because three faults missed their moment. The rig waited for the ballast to be moving in a healthy cluster.
A trace of `status` showed why that is rare: the ballast is the largest table, so it moves in the first 4 s, while mirrors move too and `healthy` is false. A fault that seemed to strike had caught its compaction, 35 s later.

The rig now holds a writer's lock on the ballast until the mirrors are in place. No limit, seed or check has changed.
The same run with that, on a debug build and a machine at a load of up to 260, **still failed**, for one miss and nothing else. A later trace showed the likely cause. The held lock costs the ballast its turn, so it moves after most of the other 26 tables, which are throttled to 10%. That took 16 to 43 s in five growths on a debug build, and the rig waited 60.

The rig now waits until the ballast moves or the command has returned. A miss still fails the run, and the command keeps its 240 s.
The traced run had no miss. It failed for [the slow `setval` in a cursor](../runs/fault-checks.md), at a load of over 200.

One run with the new wait, on an optimized build of `a464069d` at a load of 220 to 350, struck its first fault on time and then **failed**. After the leader's host was killed, `rebalance` gave up at 240 s with one table left, `feature_children`, at 0%.
That table's inserters and cascading deleters took 5 to 20 s each, and always overlapped. The mover may have kept giving way to them in deadlocks, or waiting for its lock. That is not shown, and this is open.
