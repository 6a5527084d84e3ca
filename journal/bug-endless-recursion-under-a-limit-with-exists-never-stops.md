# An endless recursion under a limit with EXISTS never stops (open)

**Shows.** `LIMIT CASE WHEN EXISTS (...) THEN 2 ELSE 3 END` runs until it is cancelled. So does a computed or correlated limit over `(SELECT n FROM r OFFSET 2)`.

**Cause.** `computed_limit` in `planner/src/recursion_limits.rs` copies only scalar subqueries into the [tally](recursion-limits.md), and only a constant demand with no filter passes an offset.

**Still open.** An independent review found it, and no fix has been tried.

**Test.** `promise/endless-recursion-under-a-limit-with-exists-never-stops.py`, an expected failure.
