# UNDROP on a follower brought back an older table after a gap

- **Found by:** an independent test of recovery.
- **How it showed:** It gave Monday's table and grants, though Tuesday's had been dropped last.
- **Cause:** The follower saw no drop within the gap, and kept the earlier ones.
- **Fix:** A replacement of its catalog makes the earlier drops unfit for UNDROP. Sparing the names that it had no table for would miss one that came and went within the gap.
- **Test:** `bugs/past/undrop-on-a-follower-brings-back-an-older-table-after-a-gap.py`.
- **Cost:** Those tables must be cloned as of a moment.
