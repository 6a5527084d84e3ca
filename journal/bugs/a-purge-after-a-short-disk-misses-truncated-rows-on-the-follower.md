# A purge after a short disk missed truncated rows on the follower

- **Found by** an independent test of the operator's tools.
- **How it showed.** The first cluster shed its history. A later purge left a truncated table's old rows in the follower's past.
- **Cause.** A purge names only the storages that the first cluster remembers.
- **Fix and cost.** Those of [the purge after a rollback](a-purge-after-a-rollback-misses-the-followers-earlier-history.md).
- **Test.** `archive/` has the reproduction of this name.
