# A restore hid damage from the scrub and from `verify`

**How it showed.** A restored table gave XX001 in a cluster that reported no damage. An independent test of backup and restore found it.

**Cause.** The file got the checksum of the bytes that came.

**Fix.** `restore` names the table. From version 5 the file keeps its original's checksum, and both copies know it as damaged.

**Test.** The reproduction. **Cost.** None.
