# A moment after the last misdated commit lacked it once the time had caught up

- **Found by** the work on [clocks that were all ahead](moments-lack-their-commits-after-all-clocks-were-ahead.md), which left this case.
- **How it showed.** All clocks are a day ahead for one commit, and are right for the next. Once that day had passed, AS OF a moment in the middle of it had neither commit.
- **Cause.** Moments after the last misdated commit were refused only while the clocks were behind its date. After clocks that were briefly behind they are right, and the log cannot tell which clocks were wrong.
- **Fix.** Every moment until the wrong date is refused for good, if the setback may be a correction. Clocks that were ahead once stepped forward, so it may be one if it is at most four times the longest step between two dates. Refusing after every setback would let one commit under clocks of 1970 end all history.
- **Test.** `past/` has the reproduction of this name. `protocol/src/state/misdating.rs` has unit tests.
- **Cost.** Clocks that are briefly behind by less than that cost the timestamps that they went back over. The step is not seen if the clocks were ahead from the cluster's first commit at version 5, or drifted ahead while it was never idle. Such a correction is handled as before.
