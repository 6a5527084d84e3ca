# A drain after a sort and a failover rolled back a transaction

- **How it showed.** A REPEATABLE READ transaction that had outlived the leader got 40001 from its UPDATE after a drain.
- **Cause.** A leader knows only the sorts of its own term.
- **Fix.** For a drain, it takes each segment's last commit before its term for a sort, if any table has a declared order.
- **Tests.** The reproduction.
- **Cost.** Such a drain waits for the snapshots that are older than those commits. Roles that go home after a failure do not wait, and may cost a retry as the failure itself may.
