# An open transaction did not outlive one host once its mirror had been moved

- **Found by** an independent test of faults.
- **How it showed.** After a planned move, with `status` healthy, the loss of the primary gave 40001. A drain, or the rebuild of a lost mirror, left a transaction in the same state.
- **Cause.** A new mirror got open work only with the transaction's next statement on that segment.
- **Fix.** At each new epoch a primary forgets what was acknowledged, and sends every open transaction's work again (`send_owed_work`). Until it has, it reports `owes_open_work`, and the segment does not count as having two whole copies.
- **Cost.** One skippable field in a report. A new mirror fetches the files of open loads at once, even if they are later rolled back, and `healthy` waits for that.
- **What remains.** The old mirror leaves before the new one has the work, so a loss of the primary in that moment is still a 40001, though `status` is not healthy then. A mirror whose disk refuses the work is not asked again until the next statement.
- **Test.** The reproduction of this name.
