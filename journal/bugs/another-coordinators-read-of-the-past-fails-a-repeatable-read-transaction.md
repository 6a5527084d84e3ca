# Another coordinator's read of the past failed a REPEATABLE READ transaction

- **Found by:** a review of the fixes of the past and the audit.
- **How it showed:** 40001, though nobody wrote.
- **Cause:** A coordinator noted only the empty commits that it had asked for.
- **Fix:** Each notes every empty commit as it applies the log.
- **Test:** `bugs/past/another-coordinators-read-of-the-past-fails-a-repeatable-read-transaction.py`.
- **Cost:** None.
