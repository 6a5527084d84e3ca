# Preemption

Binding, planning, the PL/pgSQL interpreter and a single expression are plain calls, which cannot await. Each could keep a shared thread for minutes.

**Chosen.** Such work passes preemption points, which cost a read of the coarse clock. A cancel unwinds it there, by the path that a refused allocation
already takes, so no function needs a new error path and no handler can catch it. Work that has kept a shared thread for 4 ms of processor time (a worker's: 20 ms)
keeps the thread, and the pool starts another. Those threads take turns of 10 ms, so that 300 of them use no more processors than the pool has workers.
A thread that waits for a turn gives back its dead stack and its cached blocks, and reserves the rest. If that is refused, its statement fails with 53200.

**Not chosen.**

- *Making it all async.* The binder, the planner and every function would change, and a library's loop still could not yield.
- *Coroutines with their own stacks.* The payer, the weighing and jemalloc's counters are thread-local, and the compiler may keep their addresses across a switch.
- *A monitor that replaces any stuck thread.* It needs no points, but it cannot cancel, and it would run work that nobody pays for on hundreds of threads at once.
- *A queue for long work*, as planning had. Ordinary statements waited in it behind endless ones.

**Limits.**

- Tokio does not say whether a thread has been replaced. So a session that has left offers its place again, for a millisecond, at least every 16 turns.
- A function that recurs and runs a query at each level still slows with the square of its depth, since each wake-up polls every level on a fresh stack.
  It is no hang: the depth is at most 200, it can be cancelled, and it took 30 s at that depth in a development build on a saturated machine.

## The thresholds in use

A thread leaves its pool once work that cannot yield has kept it for some milliseconds. Those that have left take turns at a few processors, the newest first,
and each reserves its stack while it waits. A load folder may hang, so only [threads of its own](../crates/copy/src/folder_threads.rs) touch it, at most 32 in a process.
