# A file log skipped a linked file of another day

- **Seen:** By an independent review. `day=2/a.parquet` was a link to `day=1/a.parquet`, as an unchanged snapshot often is. The second day's load skipped it, so that day had no rows. 220bd883 loaded both.
- **Cause:** The log knew a file under all its names, but a folder's name gives a column its value.
- **Fix:** Names whose folders give other values are other files, and a link is not followed where that would lose the values.
- **Test:** `a_file_log_takes_a_link_in_a_folder_of_another_value_for_another_file`.
- **Cost:** Such a file is loaded under both names even if the table has no such column, as a copy of it would be.
