# A clock that was once ahead made later moments read old rows

**Found by.** An independent test of faults.

**Seen.** For an hour, moments lacked every commit since the wrong one.

**Cause.** Dates never fall, so one wrong date was passed on.

**Fix.** Commits are dated by `ClusterClock`, in which other hosts outvote one wrong clock. It needs cluster version 5, and does not help if most clocks are wrong together.

**Test.** The reproduction.

**Cost.** Each coordinator makes up to 16 small calls a second.
