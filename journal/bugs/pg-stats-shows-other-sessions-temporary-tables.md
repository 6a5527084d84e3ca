# pg_stats shows other sessions temporary tables

- **Seen:** `pg_stats` showed a superuser the values in other sessions' temporary tables.
- **Cause:** It looked only at grants.
- **Fix:** It leaves them out.
- **Test:** `rights::pg_stats_leaves_out_the_temporary_tables_of_other_sessions`.
- **Cost:** None.
