# A table and its file log could not be restored together before the raise

- **Found by** an independent test of upgrades.
- **How it showed.** At cluster version 4, every load gave 55000 after both were restored with the same `--at`. Release 0.3.0 loaded on.
- **Cause.** [A fix](a-file-log-skips-files-that-a-restored-table-never-had.md) had no field for the moment at that version, so it forgot the storages that the log names.
- **Fix.** At version 4 the moment is stored as a split of its own, in place of a storage's id (`MOMENT_FLAG`). Release 0.3.0 passes over that one, and finds the old name in the next.
- **Rejected.** Keeping the old name, as 0.3.0 did, would again skip the files of a table that is restored alone.
- **Test.** The reproduction of this name.
- **Cost.** A log that is restored alone is refused at version 4 too, until it is vouched for. A second restore of it to the same moment as its table's is noticed only if the table was loaded at version 5.

A log now [belongs to its table](../file-logs.md), which has replaced this code and this reproduction.
