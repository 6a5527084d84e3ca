# lock_timeout does not end VACUUM or CLUSTER

- **How it showed.** They wait for an open UPDATE until it ends, or until statement_timeout.
- **Cause.** The compaction waits on the leader, which is not told the setting.
- **Fix.** None yet.
- **Tests.** `bugs/hang/lock-timeout-does-not-end-vacuum-or-cluster.py`, which still shows it.
- **Cost.** None.
