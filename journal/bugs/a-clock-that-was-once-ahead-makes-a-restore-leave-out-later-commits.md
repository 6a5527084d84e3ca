# A clock that was once ahead made a restore leave out later commits

**Found by.** An independent test of faults.

**Seen.** `restore --at` succeeded without them.

**Cause.** A record's end never falls, so one wrong time was passed on.

**Fix.** Records and commits are dated by `ClusterClock`. It needs cluster version 5, and does not help if most clocks are wrong together.

**Test.** The reproduction.

**Cost.** None more.
