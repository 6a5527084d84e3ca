# A disk that hung on reads stopped every query

**Showed.** Queries waited for as long as the disk hung, and `status` said healthy.

**Cause.** Only flushes were timed, and an idle member made none.

**Fix.** Every call on the disk has an age, and idle copies make trial reads. After 10 s the roles go to copies whose disks work. See [progress](../progress.md).

**Test.** The reproduction, `useless_disk` in the random faults, and `a_host_whose_reads_are_stuck_...` in the simulation. A queue in a spill file was at first read unwatched: `memory/tests/watched_reads.rs`.

**Cost.** A trial every 4 s in each process.
