# A renamed table's error log read as empty

The log, and a table's rows in it, were found by the table's present name.

RENAME and SET SCHEMA now change `relname` in the log, and take a log of the usual name along, in the same transaction (`session/error_logs.rs`). An id in the log was rejected: its columns are Greenplum's, and ids do not survive a dump.

Tests: the reproduction, and `rejected_rows_follow_their_table`. Cost: renaming a table that has a log is also an UPDATE of that log.
Not done: the log is left alone if the role may not insert into it. Tables of one name in two schemas that share a log still share their rows in it.
