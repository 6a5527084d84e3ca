# A leader whose clock was ahead erased the week of undo

**Found by.** An independent test of faults.

**Seen.** All unnamed history went within seconds of its election.

**Cause.** History expired by that one clock, by any amount at once.

**Fix.** It expires by `ClusterClock`, and ages at most ten times as fast as the monotonic clock runs.

**Test.** The reproduction.

**Cost.** After a long stop, history outstays its week for a while.
