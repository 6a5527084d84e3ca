# A renamed or dropped file log is replaced by an empty one

**Found by** an independent test.

**How it showed.** After `ALTER TABLE feed_files RENAME`, the job's next load doubled every file.

**Cause.** A missing log meant that nothing had been loaded. A log that a new partition had begun was also widened to older partitions, whatever rows those had.

**Fix.** A load begins an empty log only for an empty table, and otherwise gives 55000 ([why](../file-logs.md#a-missing-log-is-no-licence-to-load)). Widening a partition's log counts as beginning one for the other partitions.

**Test.** `crates/cli/tests/bugs/loads/a-new-file-log-is-begun-for-a-table-that-has-rows.py`

**Cost.** One look for a row when a log is begun. The first load into a table that has rows needs the owner's word. Widening counts the table's rows once.
