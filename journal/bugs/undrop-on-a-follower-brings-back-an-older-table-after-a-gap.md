# UNDROP on a follower brought back an older table after a gap

- **Found by:** an independent test of recovery.
- **How it showed:** It gave Monday's table and grants, though Tuesday's had been dropped last.
- **Cause:** The follower saw no drop within the gap, and kept the earlier ones.
- **Fix:** The record after a gap lists the first site's drops, and the follower gives up its earlier drops of those names and tables. See [a follower's history](../a-followers-history.md).
- **Test:** `bugs/past/undrop-on-a-follower-brings-back-an-older-table-after-a-gap.py`, and `cluster/archive/followed_history.rs`.
- **Cost:** Those tables must be cloned as of a moment.
