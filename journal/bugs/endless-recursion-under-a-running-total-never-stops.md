# An endless recursion under a running total never stops (open)

**Shows.** `... sum(n) OVER (ROWS UNBOUNDED PRECEDING) AS s FROM r) q WHERE s > 100 LIMIT 1` runs until it is cancelled. So do the [other shapes that are not ended](../recursion-limits.md#not-ended). None gives a wrong row.
One fails instead: a subquery with a limit that CASE or OR guards in the WHERE is computed for every row, so it can raise an error that PostgreSQL does not. The recursion absorbs it before its guard has been found.

**Cause.** A [tally](../recursion-limits.md) cannot count through these, and the recursion cannot compute them in one round.

**Still open.** Each could be one more case. Making rows only as they are asked for would end them all, but needs a join that runs a subquery for each row, a WITH query that is stored as it is read, and windows that stream. None of those has been built.

**Test.** `queries/endless-recursion-under-a-running-total-never-stops.py`, an expected failure.
