# A purge within a gap missed a rewritten table, and took another

- **Found by** a review of the fix of [purges after a rollback](a-purge-after-a-rollback-misses-the-followers-earlier-history.md).
- **How it showed.** A table was purged and truncated before the follower had taken a rollback. The follower kept its past, and lost that of an unrelated table that was dropped meanwhile.
- **Cause.** A purge named only storages, from which the follower guessed the table.
- **Fix.** It names its table too, and the guessing is gone.
- **Test.** The reproduction of this name.
- **Cost.** A new field in the command and in the timeline, from cluster version 5. A table that is made, purged and dropped within one gap still purges all that were dropped in it, since any may have had its name.
