# lock_timeout does not end VACUUM or CLUSTER

- **Seen:** They waited for an open UPDATE until it ended, or until statement_timeout.
- **Cause:** The compaction waits on the leader, which was not told the setting.
- **Fix:** It limits each wait, for the table's turn to compact and for its locks. CLUSTER then fails with 55P03. VACUUM leaves that partition and goes on, as PostgreSQL's leaves what an open transaction is using.
- **Test:** The reproduction of this name, and `sessions::lock_timeout_ends_a_cluster_that_waits_for_an_update`.
- **Cost:** Format: `patience` in the calls `Compact` and `Cluster`, since version 3. Unset means no limit.
