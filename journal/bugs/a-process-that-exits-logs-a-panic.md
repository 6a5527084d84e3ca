# A process that exits on a failed disk logged a panic

- **How it showed.** Once in 71 faults, a segment that exited on EIO logged "A Tokio 1.x context was found, but it is being shutdown", and the fault rig counts any panic as a problem. Nothing was lost.
- **Cause.** The runtime is shut down without waiting, and a query's worker, which is not one of its threads, then polled a timer. Tokio answers that with a panic.
- **Fix.** Once a process has abandoned its runtime, that one panic is not reported. It still stops the worker. Leaving the runtime running instead would let a failed copy go on answering.
- **Tests.** `a_worker_that_outlives_its_runtime_reports_no_bug_but_its_own`, in `cli/src/server.rs`.
- **Cost.** None.
