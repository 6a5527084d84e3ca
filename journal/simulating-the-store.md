# Simulating the real store, and attempts

## The problem

The protocol's simulation models the store: one file for each transaction, and a log that is flushed whole or not at all. It has no deletes, no compaction and no garbage, and its writers never conflict.
A killed process loses no page cache, so no test in the suite would have noticed a missing flush. And no simulation ran a query's attempts at all.

## The store

| Option | Verdict |
| --- | --- |
| A file system in memory, behind a trait for every call | The quickest to run, but scans and the scrub use descriptors, direct reads and hard links. The seam would have run through all of the crate. Not built. |
| A real store beside each modelled one, in the protocol's simulation | It would meet the failure detector's interleavings, but only the model's writes, which never delete. Not built. |
| Real files in memory, and a seam only at flushes | Chosen. |

Every flush goes through a `Medium`. The simulated one notes which bytes and names each flush covered, and so knows what a power cut may undo. A flush that the code leaves out is simply never noted.
The log is written when the simulation says, and not by a thread. A process dies at a flush by unwinding from it. A seed takes about 8 ms, half of it in the kernel.

`crates/storage/tests/power_cuts` has the rest. After every start, a copy is held to all that its disk's last process had told anyone. Every statement is held to the rows that it should see.

Eleven bugs are planted, and each is caught: six kinds of flush left out, an answer before its flush, a discard before the chain is applied, one by a copy that is only behind (in a staged history), an unheard attempt that is counted, and two writers without the lock.

**It found one bug.** If the flush of a folder failed after a file had got its name, as it may on a full disk, nothing knew of the file and it kept its room until the next start.

**The simulation was itself wrong twice.** It ended a run before the members had heard of the last horizon, and so compared their files too early. And in 5 of its first 400,000 seeds it destroyed the segment:
it put back an old disk, the leader promoted that copy on its report from before, and the simulation took the same report as leave to put back the other disk too. The segment was refused, as it should be.
That may still happen, and the run then checks that every copy refuses. One test stages it.

## Attempts

`crates/executor/tests/plans/attempts.rs` runs a join of two shuffles in rounds, on four real executors and their sockets. It gives attempts up at random, stops some of their sites and leaves the others running beside the
next attempt. Whichever attempt ends, even a forsaken one, must have each row once. Two planted bugs are caught: reading a kept round again, and letting a forsaken attempt add rounds.

**It is not deterministic.** A seed fixes the plan and the faults, and the threads do as they please. That would have taken a simulated scheduler and network under the executor.

## The long runs

All were of `32b27718`, with debug assertions, on a busy machine and on VMs.

| Simulation | Seeds | Failed |
| --- | --- | --- |
| The protocol, with takeovers | 1,000,000, from seed 1,000,000 | none |
| The real store | 1,000,000, from seed 0 | none |
| Attempts | 210,000, from seed 0 | 12 |

The 12 are all the seeds that were running at one moment, between 181,253 and 181,288. Each passed its limit of 120 s, with no wrong row. The machine was out of memory then, and the kernel counted
160 s in which no task could run. The same executors then ran the next 8,700 seeds. That points to the machine, but does not rule out a hang.

## What is still only modelled

- Raft, and the coordinators' disk.
- The segment server's tasks. Both simulations drive `Replica` and the store in the order that the server does, by code of their own.
- The dispatcher's loop of retries. A result that is resumed has its own seeded test, and real clusters.
- A disk that loses or damages what it has flushed is staged in `crates/storage/tests/store/damage.rs`, and not drawn at random.

## What each simulation checks

The numbers are the steps of [the argument](../docs/protocol.md#why-it-is-safe).

A small simulation of its own checks 11, with three planted bugs. The main one runs the real state machines under random faults.
At every event it checks 1, 3, 4, 5 and 12, and that 10 raises no false alarm.
It also checks that the cluster returns to balance whenever no data was destroyed.
It is run again with transactions of several statements, savepoints and retries, to check 6 and 13: each statement that the client kept is applied exactly once,
and every copy applies the same write set.
Ten of its planted bugs are in the takeover.

It models Raft and the store. So a second simulation runs one segment on real stores, with writers that conflict and lock tables, rows or neither (15, with
three planted bugs). It cuts the power at any flush, also with write sets in parts and with mirrors that long lack a manifest.
A third gives up attempts at a query on real executors.
