# A renamed table's error log read as empty

The log, and a table's rows in it, were found by the table's present name.

RENAME and SET SCHEMA now change `relname` in the log, and take a log of the usual name along, in the same transaction (`session/error_logs.rs`). An id in the log was rejected: its columns are Greenplum's, and ids do not survive a dump.

Tests: the reproduction, and `rejected_rows_follow_their_table`. Cost: renaming a table that has a log is also an UPDATE of that log.
Two cases are open: [another role's log](error-log-stays-behind-when-its-table-is-renamed-by-another-role.md), and [tables of one name](tables-of-one-name-that-share-an-error-log-share-its-rows.md).
