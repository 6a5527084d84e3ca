# The console cut texts with no mark

- **Found by** an independent test of the console.
- **How it showed.** An entry's objects ended at 80 characters, and a statement at 4,000, as if that were all.
- **Cause.** Each query called `left`.
- **Fix.** One function shortens every text, and adds an ellipsis.
- **Tests.** `cut_texts_and_old_records_are_marked` in `crates/cli/tests/sql/console_truth.py`, in Chromium.
- **Cost.** None.
