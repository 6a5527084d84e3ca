# A purge cannot name a table that only the follower remembers

- **Found by** the work on [purges after a rollback](a-purge-after-a-rollback-misses-the-followers-earlier-history.md).
- **How it shows.** `purge_history` gives 42P01 for a table that was dropped before a rollback, while the follower has its past. The purge of a new table of that name and owner removes it.
- **Cause.** The first site has forgotten the table, and the follower is read-only.
- **Considered.** Passing an unknown name on to followers. Every mistyped name would then succeed, and purge nothing.
- **Fix.** From cluster version 6, a cluster with an archive keeps the id, name and owner of the last 10,000 tables whose past it has given up. Only a purge looks there.
- **Test.** The reproduction of this name.
