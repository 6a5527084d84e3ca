# A purge after a rollback misses a detached partition on the follower

- **Found by** a review of the fix. It is open.
- **How it shows.** After a rollback, `purge_history` misses a follower's older rows of a partition that has been detached, or a table that has been attached, since.
- **Cause.** The follower finds earlier storages by the root table's id.
- **Left to try.** Go by the partition's id too.
- **Test.** The reproduction of this name.
