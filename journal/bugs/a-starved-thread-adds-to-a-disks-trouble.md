# A starved thread added to a disk's trouble

**Showed.** An independent review found it by reading, after copies on a starved cluster had been called `failing`.

**Cause.** A call ages only while its thread is blocked. But a read or a write that had reached an age of 1 s added to the run of slow calls at every look, blocked or not.
So one that waited 1 s for the disk, and then 4 s for a processor, made its copy `failing`.

**Fix.** A look adds to the run only if it finds the slow call's thread blocked (`memory/src/disk_watch.rs`).

**Test.** `a_slow_call_adds_no_trouble_while_its_thread_waits_for_a_processor`, in that file.

**Cost.** None.

**Limits.** It is not known that this caused what was seen. In a like run, nearly all of the blocked threads that were sampled were waiting for the machine's one busy disk, and those rightly count.
A thread that waits in the kernel for a lock also counts, even if the lock's holder is only starved.
