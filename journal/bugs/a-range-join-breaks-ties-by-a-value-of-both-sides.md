# A range join broke ties by a value of both sides

- **Seen:** By the fuzzer, with seed 822067. A join on `a.x <= b.y AND (a.s || b.s) LIKE 'p%' OR b.z IS NULL` failed with XX000.
- **Cause:** A LIKE states two limits. Those whose ends are not of opposite sides were dropped as ranges, but one could still be chosen to break another's ties, and was then compiled for one side.
- **Fix:** A tie-breaker's ends must be of opposite sides too.
- **Test:** `regressions/a-range-join-breaks-ties-by-a-value-of-both-sides.sql`.
- **Cost:** None.
