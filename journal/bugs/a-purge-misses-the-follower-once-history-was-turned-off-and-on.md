# A purge missed the follower once history was turned off and on

- **Found by:** a review of the fix of purges on followers.
- **How it showed:** The follower's past gave values that the first site had masked and erased.
- **Cause:** A record has only the last `keep_history`, and purges below the floor are forgotten.
- **Fix:** Raising `keep_history` notes the floor. The next record has it, and the follower gives up its history before that commit.
- **Test:** `bugs/past/a-purge-misses-the-follower-once-history-was-turned-off-and-on.py`, and `cluster/archive/followed_history.rs`.
- **Cost:** A new field in the timeline and in the record, from cluster version 5.
