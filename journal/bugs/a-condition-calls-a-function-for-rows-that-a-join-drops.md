# A condition called a function for the rows that a join drops

- **Seen:** By an independent review of [the fix that moves volatile conditions](a-condition-on-one-side-of-a-join-draws-for-each-pair.md), before any release had it.
  `big JOIN small USING (id) WHERE f(big.k)` had taken 0.01 s, and now timed out. If `f` raises an error for a row without a partner, it failed, where PostgreSQL's plan with an index answers.
- **Cause:** A PL/pgSQL function is VOLATILE by default, so it was moved beneath the join. All 2,000,000 rows were then gathered and interpreted.
- **Fix:** The binder lets a condition move only if one of its calls can draw or has an effect. Any other keeps the same rows wherever it is tested. No format changes.
- **What failed:** At first a function still moved if it called `current_setting`, or had a `RAISE WARNING` in any branch. Over 100,000 rows that took 2 s instead of 0.005 s. Neither changes which rows are kept, so they stay too.
- **Test:** `regressions/a-condition-calls-a-function-for-rows-that-a-join-drops.sql`.
- **Cost:** None. As before, such a function raises no error and sends no notice for a dropped row, although PostgreSQL's plan without an index would.
