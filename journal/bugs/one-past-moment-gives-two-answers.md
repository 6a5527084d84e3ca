# One moment gave two answers

**Found by.** An independent test.

**Seen.** A read or a clone as of `now()` lacked commits that a later read of that moment had.

**Cause.** Commits that were under way already had earlier times.

**Fix.** A moment is read only once a commit has a later time, and an empty one is made if none has. An archive's record waits for the commits that are dated before its end.

**Test.** The reproduction, and `a-clock-that-falls-behind-changes-a-moment-that-was-read.py`.

**Cost.** One entry in the log for the first read of a moment after the last commit.
