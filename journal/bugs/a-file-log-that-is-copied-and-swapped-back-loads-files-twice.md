# A file log that was copied and swapped back loaded files twice

- **Found by** the work on clones of a log's past.
- **How it showed.** A log was copied by CLONE or CREATE TABLE AS, and the copy took its place after another load. That load's files were loaded again. And a marked log that had no rows gave 55000 until it was dropped.
- **Cause.** Nothing told a copy from the log. Vouching needed an entry to set.
- **Fix.** From cluster version 5, an entry's `storages` ends with the storage of the log that it was made in, as in `12 13 in 9`. A log whose entries for the table were all made in another is refused until it is vouched for. A clone is also marked in the catalog, and gets [a row to vouch by](a-file-log-that-was-once-vouched-for-loads-files-twice-after-a-restore.md).
- **Test.** The reproduction of this name.
- **Cost.** Two more queries in each round that loads a file. A log that is rebuilt on purpose must be vouched for.
- **What is left.** A copy that is not a clone goes unnoticed if the log is partitioned, or if all its entries were vouched for or are from before version 5. So does the original, if it is put back after loads into its copy. Only a record in the table of each load would show those.

A log now [belongs to its table](../file-logs.md), which has replaced this code and this reproduction.
