# An open `drop_snapshot` dropped another role's later snapshot

**Found by.** An independent test of faults.

**Seen.** COMMIT dropped whichever snapshot had the name by then.

**Cause.** The request had only the name.

**Fix.** It has the time at which the snapshot was made too, and the leader compares that.

**Test.** The reproduction.

**Cost.** Below cluster version 5 the session compares it, just before it asks.
