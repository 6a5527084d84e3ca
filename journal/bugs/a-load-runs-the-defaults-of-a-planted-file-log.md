# A load runs the defaults of a planted file log

- **Seen:** An independent review. A role that could insert into a table made a log in her own schema, with a row for that table and a
  column with a default. A superuser's first `COPY ... (FILE_LOG name)` chose it, though it was not on the search path, and ran the default.
- **Cause:** A log off the path was trusted if its owner could load the table. That is reason to believe its rows, but not to run its code.
- **Fix:** Such a log is used only if it has no default, check or partition, or belongs to the loader or an owner of the table. Otherwise
  the load gives `55000`. Each round runs in [a frame that knows the log](renaming-a-table-runs-planted-code-as-its-logs-owner.md), so
  code cannot be added later. The search for a log reads each candidate in such a frame too.
- **Test:** `load_logs::a_load_runs_no_code_of_a_file_log_that_another_role_has_planted`.
- **Cost:** Another role's log with a default, off the path, must be named with its schema.
