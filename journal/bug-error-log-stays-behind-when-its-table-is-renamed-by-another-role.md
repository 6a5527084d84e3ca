# An error log stays behind when its table is renamed by another role

Open. If the role that renames a table may not insert into its log, the log keeps the old name. `gp_read_error_log` then fails for the renamed table, and shows the old rows for a new table of the old name.

Only a name ties a log to its table. To move it regardless would let anyone change another role's table, by creating and renaming a table of the right name. The catalog would have to record the tie.

Test: the reproduction.
