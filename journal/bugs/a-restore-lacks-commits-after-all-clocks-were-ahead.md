# A restore lacks commits after all clocks were ahead (open)

- **Found by** the work on [clocks that were all ahead](moments-lack-their-commits-after-all-clocks-were-ahead.md), which left this case.
- **How it shows.** All clocks are a day ahead for one commit, and are put right. `restore --at` a later moment succeeds with one of the three rows that the table then had.
- **Cause.** The dates of commits and records never fall. The timeline notes the misdated stretch, but the search in `archive/src/snapshot.rs` goes by the dates alone.
- **Tried.** `ClusterClock` outvotes one wrong clock, but not most of them. Dating the commits anew was rejected, since a moment could then have two answers.
- **Left to try.** Carry the misdated stretches into the archive, and refuse a moment within one.
- **Test.** `archive/a-restore-lacks-commits-after-all-clocks-were-ahead.py`, an expected failure.
