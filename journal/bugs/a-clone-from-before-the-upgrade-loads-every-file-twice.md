# A clone from before the upgrade loads every file twice

**Found by** an independent test.

**How it showed.** A table was cloned at cluster version 5, and later took its source's place. The job made an empty log, and loaded every file again.

**Cause.** `note_missing_file_logs` marked a copy only from version 6, and a load made a log for any unmarked table.

**Fix.** A load begins an empty log only for an empty table, and otherwise gives 55000 ([why](../file-logs.md#a-missing-log-is-no-licence-to-load)).

**Test.** `crates/cli/tests/bugs/loads/a-clone-from-before-the-upgrade-loads-every-file-twice.py`

**Cost.** One look for a row when a log is begun. The first load into a table that has rows needs the owner's word.
