# A follower showed the values that were masked and purged

- **Found by:** an independent test of recovery.
- **How it showed:** A role that was granted a table after its purge read the old card numbers on the follower.
- **Cause:** A purge is no commit, so no record of the archive had it.
- **Fix:** From cluster version 5 each record lists the new purges, and the follower makes them no later than the commit that shows what followed. See [a follower's history](../a-followers-history.md).
- **Test:** `bugs/past/a-follower-shows-the-values-that-were-masked-and-purged.py`, and `cluster/archive/followed_history.rs`.
- **Cost:** A new field in the record. One with a base lists every purge that is remembered.
