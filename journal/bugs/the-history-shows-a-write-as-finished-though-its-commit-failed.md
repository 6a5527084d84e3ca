# The history showed a write as finished though its commit failed

- **Found by:** a review of the documents against the promises.
- **How it showed:** An INSERT with a parameter broke a deferred key, and was recorded as finished.
- **Cause:** The entry was made at Execute, before the Sync that commits.
- **Fix:** The entry waits for the Sync or the next statement.
- **Test:** `bugs/rights/the-history-shows-a-write-as-finished-though-its-commit-failed.py`.
- **Cost:** Such a statement's time now includes its commit, as in a query string.
