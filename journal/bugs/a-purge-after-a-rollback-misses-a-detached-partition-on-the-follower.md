# A purge after a rollback missed a detached partition on the follower

- **Found by** a review of the fix.
- **How it showed.** After a rollback, `purge_history` missed a follower's older rows of a partition that had been detached, or a table that had been attached, since. The first site missed a partition's rows from before a TRUNCATE and a DETACH in the same way.
- **Cause.** Each site found earlier storages by the id of the whole table, in code of its own.
- **Fix.** Both use `protocol::Holders`, which also follows each partition by its id.
- **Test.** The reproduction of this name.
- **Cost.** A purge holds a list of all the storages in history while it runs.
