# An endless recursion under a volatile filter never stops (open)

**How it shows.** A LIMIT does not end a recursion that is correlated or read twice, if the WHERE between them calls `random()` or the like.

**Cause.** The recursion [counts the rows that reach its limit](recursion-limits.md) with a copy of that WHERE. A volatile copy could keep other rows,
and the limit would then come out short.

**Still open.** The filter would have to be computed once, within the recursion, and its verdict carried in each row. A UNION would then no longer see equal rows as equal.

Four more shapes [cannot be counted](recursion-limits.md#not-ended), and never ended before either: a filter on `row_number`, a LATERAL item with a limit of its own,
a correlated reader of a shared recursion that reads a table, and a reader that joins a table if the step has a WHERE that never ends it.

**Test.** `promise/endless-recursion-under-a-volatile-filter-never-stops.py`, an expected failure, has all five.
