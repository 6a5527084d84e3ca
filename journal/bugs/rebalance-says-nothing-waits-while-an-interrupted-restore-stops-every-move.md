# An interrupted restore of a table stopped every move

**How it showed.** A new host got no rows, and `rebalance` said that none were waiting. An independent test of backup and restore found it.

**Cause.** No table was spread during any restore.

**Fix.** Only a restore of the whole cluster, or following, stops that, and `rebalance` then says so.

**Test.** The reproduction. **Cost.** None.
