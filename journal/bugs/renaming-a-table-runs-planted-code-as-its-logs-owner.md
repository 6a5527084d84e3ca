# Renaming a table runs planted code as its log's owner

- **Seen:** An independent review. A role owned a schema in which a superuser had an error log. In one session she dropped the log and
  made a table of that name with a check, and in another she renamed her table. The rename waited for the lock, and then evaluated her
  check as the superuser. The victim had nothing to do. Without any race, the check of a partition of a "log" ran in the session of
  whoever renamed the table.
- **Cause:** The session looked at the log once, and then ran SQL that named it, as its owner. Names are bound again after a wait.
  It also took a partitioned table for a log without constraints.
- **Fix:** Such SQL runs in a frame that knows its logs. Before each binding, their names must lead to the same tables with the same
  columns and checks, or the statement gets `40001`. A partitioned table is no log.
- **Test:** `rights::a_table_that_takes_an_error_logs_name_during_a_rename_is_not_written_by_the_logs_owner` and
  `rights::what_only_has_an_error_logs_name_runs_no_code_in_anothers_session`.
- **Cost:** A rename that meets a change to its log's definition must be run again.
