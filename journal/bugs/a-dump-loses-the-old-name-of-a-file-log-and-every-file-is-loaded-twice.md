# A dump loses the old name of a file log

**Found by** an independent test.

**How it showed.** A job found a clone's log by its former name. After `pg_dump` and a load, it made an empty log of that name and doubled every file.

**Cause.** A dump has neither former names nor the marks of missing logs.

**Fix.** A load begins an empty log only for an empty table, and otherwise gives 55000 ([why](../file-logs.md#a-missing-log-is-no-licence-to-load)).

**Test.** `crates/cli/tests/bugs/loads/a-dump-loses-the-old-name-of-a-file-log-and-every-file-is-loaded-twice.py`

**Cost.** One look for a row when a log is begun. The first load into a table that has rows needs the owner's word.
