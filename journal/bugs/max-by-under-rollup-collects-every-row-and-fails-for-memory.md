# `max_by` under ROLLUP collects every row, and fails for memory (open)

- **Found by** an independent test of the release 8069c2e0.
- **How it shows.** A million rows of 32 bytes give 53200 for a result of three rows. A plain GROUP BY answers.
- **Cause.** `extreme_by` spells the call as `(array_agg(x ORDER BY key))[1]`. The rule that keeps only the first element is not applied under grouping sets.
- **Tried.** No attempt at a fix is on record.
- **Left to try.** Keep `max_by` as an aggregate of its own through planning, so that its memory depends on no rule.
- **Test.** `queries/max-by-under-rollup-collects-every-row-and-fails-for-memory.py`, an expected failure.
