# After a rollback, a session became the next new role

**How it showed.** A session of an undone role became a superuser that was created later. An independent test of backup and restore found it.

**Cause.** The archive's catalog brought its own lower counts of ids, and only the leader's memory had the higher ones.

**Fix.** Every catalog that replaces another takes the higher of both counts, for roles and for all other objects.

**Test.** The reproduction. **Cost.** None.
