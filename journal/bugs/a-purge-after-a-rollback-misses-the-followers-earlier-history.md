# A purge after a rollback missed the follower's earlier history

- **Found by** an independent test of the operator's tools.
- **How it showed.** A role that was granted a masked and purged table read the old values in the follower's past.
- **Cause.** A purge names storages. A rollback gives every table new ones and forgets the old, while the follower keeps its history.
- **Fix.** The follower finds the purged tables in its own timeline. It also purges what they, and their owner's dropped tables of the same name, had earlier. Erasing the follower's whole history at a rollback would be simpler, but it is then the only undo that is left.
- **Test.** `archive/` has the reproduction of this name.
- **Cost.** A follower reads its pages for each catch-up that has a purge. If one is damaged, all its unnamed history goes.
- **What is left.** [A table that only the follower remembers](a-purge-cannot-name-a-table-that-only-the-follower-remembers.md) cannot be named.
