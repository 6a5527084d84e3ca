# A moment after the last misdated commit lacks it once the time has caught up (open)

- **Found by** the work on [clocks that were all ahead](moments-lack-their-commits-after-all-clocks-were-ahead.md), which left this case.
- **How it shows.** All clocks are a day ahead for one commit, and are right for the next. Once that day has passed, AS OF a moment in the middle of it has neither commit.
- **Cause.** Moments up to the last misdated commit are refused for good, but later ones only while the clocks are behind its date.
- **Tried.** Those later moments were left readable on purpose: after clocks that were briefly behind they are right, and the log cannot tell which clocks were wrong.
- **Left to try.** Refuse every moment up to the wrong date for good. That would also refuse some right ones.
- **Test.** `past/a-moment-after-the-last-misdated-commit-lacks-it-once-the-time-has-caught-up.py`, an expected failure.
