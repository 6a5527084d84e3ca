# Statistics told what had been deleted before a grant

- **Seen:** By an independent review. A superuser deleted rows, ran `ANALYZE`, and granted the table. The grantee found their values in `pg_stats`, and in the filter by which
  `EXPLAIN` splits a window. PostgreSQL shows none after `ANALYZE`.
- **Cause:** A file's sketch and zones count its deleted rows until it is compacted. And each coordinator keeps its statistics until a tenth of the rows have changed.
- **Fix:** Any role but a superuser is shown statistics of its own snapshot, and no values while the table's files hold deleted rows. `EXPLAIN` goes by the same rule.
- **Test:** `rights::statistics_do_not_tell_what_was_deleted_before_a_grant`, `rights/explain-prints-the-common-values-of-deleted-rows.py`, and `statistics_show_their_values_again_once_the_deleted_rows_are_vacuumed`.
- **Cost:** For such a role and table, `most_common_vals`, `most_common_freqs` and `histogram_bounds` are NULL until compaction or `VACUUM`, and `EXPLAIN` does not split a window. Nor does it under a fixed snapshot, or after the transaction has written.
  Its `pg_stats`, or `EXPLAIN` of a window, gathers statistics anew. Estimated row counts still follow the deleted rows.
