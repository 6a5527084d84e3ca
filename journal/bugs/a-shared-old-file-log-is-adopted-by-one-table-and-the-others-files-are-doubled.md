# A shared old file log is adopted by one table

**Found by** an independent test.

**How it showed.** Two tables shared a log of version 5 whose `storages` had been cleared. One adopted it, and took it along when it was dropped. The other then doubled its files.

**Cause.** An entry with empty `storages` matched any table. It had been the user's word only for the table in `relname`.

**Fix.** Such an entry matches only the table that it names, or one in that table's tree of partitions. A load begins an empty log only for an empty table, and otherwise gives 55000 ([why](../file-logs.md#a-missing-log-is-no-licence-to-load)).

**Test.** `crates/cli/tests/bugs/loads/a-shared-old-file-log-is-adopted-by-one-table-and-the-others-files-are-doubled.py`

**Cost.** A log that was vouched for under a table's earlier name needs `SET (file_log_of)`.
