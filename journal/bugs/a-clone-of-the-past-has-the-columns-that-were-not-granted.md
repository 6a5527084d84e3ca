# A clone of the past had columns that were not granted

**Found by.** An independent test.

**Seen.** A role with SELECT on one column got all of them by CLONE with FOR SYSTEM_TIME.

**Cause.** The check for a read of the past accepted a grant on any column, and left the rest to a step that a clone never takes.

**Fix.** `Past::check_may_read` is told whether its caller filters rows and columns, and otherwise wants a right to all.

**Test.** The reproduction, and `cluster/undo/gate.rs`.

**Cost.** None.
