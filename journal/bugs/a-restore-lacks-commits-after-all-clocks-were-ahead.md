# A restore lacked commits after all clocks were ahead

- **Found by** the work on [clocks that were all ahead](moments-lack-their-commits-after-all-clocks-were-ahead.md), which left this case.
- **How it showed.** All clocks are a day ahead for one commit, and are put right. `restore --at` a later moment succeeded with one of the three rows that the table then had.
- **Cause.** The dates of records never fall, and the search in `archive/src/snapshot.rs` went by them alone.
- **Fix.** Each record carries the stretches that are misdated, by [the timeline's rule](a-moment-after-the-last-misdated-commit-lacks-it-once-the-time-has-caught-up.md), and a moment within one is refused. The archive keeps its own account, since a record of an idle cluster can be dated ahead though no commit is. Searching by the commits' own times would be right after clocks that were ahead, but wrong after clocks that fell behind.
- **Test.** `archive/` has the reproduction of this name, for a misdated commit and for a misdated record.
- **Cost.** A new field in the record, from cluster version 5. Until the true time has caught up, only the latest moment and those before the correction can be restored from that archive.
