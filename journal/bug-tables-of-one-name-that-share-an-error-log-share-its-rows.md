# Tables of one name that share an error log share its rows

Open. If `east.feed` and `west.feed` log into one table, `gp_read_error_log` of each shows the rows of both, and renaming one relabels them all.

The log's `relname` has no schema, as in Greenplum. Existing logs have no column for one, and queries that compare `relname` with a table's name would find nothing if it were put there.

Test: the reproduction.
