# A mistyped moment moved a session that was fixed at `now`

**Found by.** An independent test of clients.

**Seen.** After a failed SET or a SET LOCAL, the session saw later commits.

**Cause.** What the text meant was kept outside the settings, so no rollback restored it.

**Fix.** Each layer of the settings keeps its own.

**Test.** The reproduction.

**Cost.** None.
