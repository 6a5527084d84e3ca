# A promoted follower kept history for as long as when it began

- **Found by:** an independent test of recovery.
- **How it showed:** The first site went from no history to 35 days. Its promoted follower kept none.
- **Cause:** Only the first copy read the record's `keep_history`.
- **Fix:** Each catch-up takes it, a return to the default included, before it commits.
- **Test:** `bugs/archive/a-promoted-follower-keeps-history-for-as-long-as-when-it-began.py`, and `cluster/archive/followed_history.rs`.
- **Cost:** None.
