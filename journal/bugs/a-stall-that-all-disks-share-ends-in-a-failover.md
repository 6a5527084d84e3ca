# A stall that all disks shared ended in a failover

**Showed.** When every flush had hung for over 30 s and then went on, the standbys ended their sessions, or the leader handed over, and some roles moved. An independent review found it, in the work on [progress](../progress.md).

**Cause.** The stall ends for each process at another moment, and reports are up to 1.5 s old. The first disks to come back passed for sound ones beside the last.

**Fix.** For 10 s after a call has been stuck for 5, a process reports 3 s of trouble: too much to count as working, and too little to count as failing.

**Test.** The reproduction, which showed 3 times of 3 before the fix and never in 3 after it, and a unit test.

**Cost.** A disk that has hung gets its roles back up to 10 s later.
