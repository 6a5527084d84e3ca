# A table that is undropped after its log was handed over loads every file twice

**Found by** an independent test.

**How it showed.** The log was given to a rebuilt table and dropped with it. The old table came back by UNDROP, and its job doubled every file.

**Cause.** `SET (file_log_of)` left no mark on the table that lost the log.

**Fix.** A load begins an empty log only for an empty table, and otherwise gives 55000 ([why](../file-logs.md#a-missing-log-is-no-licence-to-load)).

**Test.** `crates/cli/tests/bugs/loads/a-table-undropped-after-its-log-was-handed-over-loads-every-file-twice.py`

**Cost.** One look for a row when a log is begun. The first load into a table that has rows needs the owner's word.
