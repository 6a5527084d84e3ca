# A load runs the defaults of a shadowed file log

- **Seen:** An independent review. A superuser had his own `loaded` first on his path. A role that could insert into the table made a
  `public.loaded` with a row for that table. His load chose hers, and ran its default as him.
- **Cause:** [The earlier fix](a-load-runs-the-defaults-of-a-planted-file-log.md) trusted every log on the search path.
- **Fix:** Only the one that the name means in any other statement is trusted to run code.
- **Test:** `load_logs::a_load_runs_no_code_of_a_file_log_that_is_hidden_behind_the_loaders_own`.
- **Cost:** Another role's log with a default, behind one of the same name, must be named with its schema.
