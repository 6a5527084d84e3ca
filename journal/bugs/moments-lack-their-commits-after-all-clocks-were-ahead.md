# Moments lacked their commits after all clocks were ahead

- **Found by:** a review of the fixes of the past and the audit.
- **How it showed:** After one commit that was dated a day ahead, `AS OF now()` silently gave the table of before that commit.
- **Cause:** Dates never fall, so later commits took the wrong one too.
- **Fix:** From cluster version 5 the timeline keeps the times that the clocks showed for commits that it dated over 10 s later. Those moments are refused as gone, as is any until now while the clocks are still behind. Dating the commits anew would give a moment two answers if it is the present clocks that are wrong, and the log cannot tell which.
- **Test:** `bugs/past/moments-lack-their-commits-after-all-clocks-were-ahead.py`.
- **Cost:** No timestamp since the correction can be read until the true time has caught up. [Later moments](a-moment-after-the-last-misdated-commit-lacks-it-once-the-time-has-caught-up.md) and [restores](a-restore-lacks-commits-after-all-clocks-were-ahead.md) have their own entries.
