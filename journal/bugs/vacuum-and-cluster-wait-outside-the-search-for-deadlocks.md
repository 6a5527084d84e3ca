# VACUUM and CLUSTER waited outside the search for deadlocks

- **How it showed.** With an advisory lock in the cycle, both sessions waited for ever.
- **Cause.** The compaction was not known to be of the session.
- **Fix.** It is paired with the holder of the session's advisory locks, and gives way in a cycle. VACUUM then leaves that partition, and CLUSTER
  fails with 40P01. `lock_timeout` still does not end their waits, and a wait for another session's VACUUM is still outside the search.
- **Tests.** `bugs/transactions/vacuum-and-cluster-wait-outside-the-search-for-deadlocks.py`.
- **Cost.** Format: the field `session` of `Compact` and `Cluster`.
