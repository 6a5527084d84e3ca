# A file log that was cloned from the past loaded later files twice

- **Found by** an independent test of writes and loads.
- **How it showed.** A log was replaced by its CLONE of an earlier moment, and the next load stored the later files again.
- **Cause.** Only `restore --table` recorded that a table had gone back.
- **Fix.** From cluster version 5, a clone of the past gets the same record, so the load gives 55000 until the user has vouched for the log.
- **Test.** `loads/` has the reproduction of this name.
- **Cost.** A clone of a moment after the last load must be vouched for too.
- **See also** [a log that is copied in the present](a-file-log-that-is-copied-and-swapped-back-loads-files-twice.md).

A log now [belongs to its table](../file-logs.md), which has replaced this code and this reproduction.
