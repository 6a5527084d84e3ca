# UNDROP on a promoted follower lacked the last rows and revokes

- **Found by:** an independent test of recovery.
- **How it showed:** The table came back with 1 of 1,000 rows, and with a grant that had been revoked.
- **Cause:** A catch-up made one commit of many, so the commit before the DROP was that of the catch-up before. A table that came and went within one was never seen, and an older one of its name passed for it.
- **Fix:** From cluster version 5 a catch-up ends before each commit that drops a table. See [a follower's history](../a-followers-history.md).
- **Test:** `bugs/past/undrop-on-a-promoted-follower-lacks-the-last-rows-and-revokes.py`, and `cluster/archive/followed_history.rs`.
- **Cost:** One more transaction on the follower for each such commit, [while it can keep up](a-follower-falls-behind-sessions-that-drop-staging-tables.md). At version 4 the bug stays, since a segment of the earlier build takes all of a record.
