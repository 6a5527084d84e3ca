# An error log stays behind when its table is renamed by another role

- **Seen:** If the role that renamed a table might not insert into its log, the log kept the old name, and a new table of that name was shown its rows.
- **Cause:** Only a name tied a log to its table. To move it regardless would let anyone change another role's table, by creating and renaming a table of the right name.
- **Fix:** A log that a load creates records its table, and follows that table whoever renames it. An external table that may not relabel a shared log keeps its old name as its label. Older logs, and restored ones, have no such record and follow the old rule.
- **Test:** The reproduction of this name, and `load_logs::a_log_does_not_follow_a_stranger_that_has_taken_its_tables_name`.
- **Cost:** Format: `Table.log_of`, since version 3, and not set below it.
