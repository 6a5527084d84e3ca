# A fenced cluster said that it took writes

**How it showed.** `takes_writes` was true while every write gave 25006. An independent test of backup and restore found it.

**Cause.** It looked only at the copies.

**Fix.** It is false for a cluster that is fenced, follows an archive or is being restored whole.

**Test.** The reproduction. **Cost.** A script that waits for a follower must use `healthy`.
