# Tables of one name that share an error log share its rows

- **Seen:** If `east.feed` and `west.feed` logged into one table, `gp_read_error_log` of each showed the rows of both, and renaming one relabelled them all.
- **Cause:** The log's `relname` has no schema, as in Greenplum.
- **Fix:** An external table whose name is taken in its log gets a label, `west.feed`, which is its `relname` from then on. One that is renamed to a taken name keeps its old name as its label. Tables that already shared a name, or that are created by concurrent transactions, still share their rows.
- **Test:** The reproduction of this name, and `load_logs::tables_that_share_a_log_keep_their_own_rows_through_renames`.
- **Cost:** Format: `ExternalRejects.label`, since version 3. Unset means the table's name.
