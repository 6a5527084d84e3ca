# The leader's loss rolls back a COMMIT that would have waited for its turn

- **Found by** an independent test.
- **How it showed.** Of two COMMITs in one election, one with unlocked rows, one got 40001.
- **Cause.** The leader took the turns to commit, so no coordinator knew who had them. The next leader tried to give them to all, and rolled back the loser.
- **Fix.** A session takes its turns as ordinary locks before it sends its commit ([why](../grants-as-given.md)). The guess remains only at cluster version 6, for coordinators of release 0.5.
- **Test.** The reproduction of this name.
- **Cost.** One more round trip to the leader in the COMMIT of an UPDATE, DELETE or MERGE. A commit with DDL holds its turn while it waits for the archive.
