# A purge takes the past of a detached partition on the follower

- **Found by** an independent test of the fixes.
- **How it showed.** A partition was detached, its former table was purged, and it was truncated or dropped before the follower caught up. The follower purged its past too. No release had this.
- **Cause.** The follower purged every storage that the table had ever had, but for those that were live at the end of the way.
- **Fix.** It also spares those that are live at its start, in a table or partition that the purge does not mean.
- **Test.** The reproduction of this name.
- **Cost.** None.
