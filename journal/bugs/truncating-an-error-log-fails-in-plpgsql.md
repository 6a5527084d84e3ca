# Truncating an error log failed in PL/pgSQL

The interpreter first binds each query without a session, as if there were one segment, and the log did not pass for one. With one segment it would have reached an `unreachable!` in `fresh_id`.

Without a session the binder now refuses `gp_truncate_error_log` before it looks at anything, in the way that makes the interpreter hand the statement to its session. So `fresh_id` is not reached on any cluster.

Tests: the reproduction, and `rejected_rows_follow_their_table`. It cost nothing.
