# An endless recursion under a volatile filter never stops (open)

**How it shows.** A LIMIT does not end a recursion that is correlated or read twice, if the WHERE between them calls `random()` or the like.

**Cause.** The recursion [counts the rows that reach its limit](recursion-limits.md) with a copy of that WHERE. A volatile copy could keep other rows,
and the limit would then come out short.

**Still open.** The filter would have to be computed once, within the recursion, and its verdict carried in each row. A UNION would then no longer see equal rows as equal.

**Test.** `promise/endless-recursion-under-a-volatile-filter-never-stops.py`, an expected failure.
