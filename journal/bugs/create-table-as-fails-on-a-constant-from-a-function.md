# CREATE TABLE AS fails on a constant from a function

- **Seen:** With a PL/pgSQL function for a percentile's fractions it gave XX000, and with one for a frame's offset 22004.
- **Cause:** The first binding has NULL for the call. It failed before the transaction began, and the view never learnt of that beginning.
- **Fix:** The view takes the transaction's id whenever ids are fetched, and a frame offset waits for the call.
- **Test:** `scripts/whose_code_runs.sql`.
- **Cost:** None.
