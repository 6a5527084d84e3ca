# Reading an error log runs a planted view

- **Seen:** An independent review. A role made a view `t_errors` beside `t`. A superuser's `gp_read_error_log('t')` ran its functions,
  which put a hidden value into her sequence.
- **Cause:** Whatever had the log's name was read.
- **Fix:** It must be a table, as for `gp_truncate_error_log`. Anything else gives `42809`.
- **Test:** `rights::what_only_has_an_error_logs_name_runs_no_code_in_anothers_session`.
- **Cost:** A view of that name must be read by its name.
