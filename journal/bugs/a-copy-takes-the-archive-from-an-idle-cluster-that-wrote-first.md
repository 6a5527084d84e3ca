# A copy took the archive from an idle cluster

**How it showed.** A copy of the folders wrote its own history there, and the original was refused. An independent test of backup and restore found it.

**Cause.** A record was known by its term and its last commit, which do not change while a cluster is idle.

**Fix.** From version 5 the log has each record's number before it is written, and a higher one is another cluster's.

**Test.** The reproduction. **Cost.** One more entry in the log for each record.
