# The past counted the hidden rows of a dropped table

**Found by.** An independent test.

**Seen.** `reltuples` and `gp_table_size` showed a table that the role could not read.

**Cause.** They asked the old catalog, and not the gate.

**Fix.** They ask `ReadView::may_read`, as `pg_stats` does.

**Test.** The reproduction, and `cluster/undo/gate.rs`.

**Cost.** None.
