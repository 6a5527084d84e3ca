# An empty namesake hides an undropped table's file log

**Found by** an independent test.

**How it showed.** A failed first load left an empty log. After UNDROP, a job that named its log with a schema adopted the empty one, and doubled every file.

**Cause.** A free table of the written name came before the table's own log, and an empty log matched any table.

**Fix.** A new log belongs to its table from the start. The table's own log comes before an empty namesake. A load begins an empty log only for an empty table, and otherwise gives 55000 ([why](../file-logs.md#a-missing-log-is-no-licence-to-load)).

**Test.** `crates/cli/tests/bugs/loads/an-empty-namesake-hides-an-undropped-tables-file-log.py`

**Cost.** One query of the namesake, if there is one.
