# Renames carried another table's rejected rows out of a log

- **Seen:** In an independent review. A role with no right on its table's log renamed the table to a name that other rows of the log bore, and then again. Those rows went along, into a log that it could read.
- **Cause:** A log follows its table whoever renames that, and its rows are told apart only by name.
- **Fix:** If the role may not insert into the log, and the log already has rows of the new name, the log is left as it is.
- **Test:** `load_logs::renames_do_not_carry_another_tables_rows_out_of_a_log`.
- **Cost:** One query for such a rename.
