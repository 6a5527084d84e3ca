# `status` calls a lagging standby healthy (open)

**Shows.** Found by reading: a standby that is far behind the leader's log counts towards `healthy`.

**Cause.** `healthy` (crates/cli/src/status/mod.rs) asks only that each process is up.

**Test.** None. It needs a standby that answers but does not catch up, which no test has staged. No fix has been tried.
