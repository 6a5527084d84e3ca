# An endless recursion under a running total never stops (open)

**Shows.** `... sum(n) OVER (ROWS UNBOUNDED PRECEDING) AS s FROM r) q WHERE s > 100 LIMIT 1` runs until it is cancelled. So do the [other shapes that are not ended](recursion-limits.md#not-ended). None gives a wrong row.

**Cause.** A [tally](recursion-limits.md) cannot count through these, and the recursion cannot compute them in one round.

**Still open.** Each could be one more case. Making rows only as they are asked for would end them all, but needs a join that runs a subquery for each row, a WITH query that is stored as it is read, and windows that stream. None of those has been built.

**Test.** `promise/endless-recursion-under-a-running-total-never-stops.py`, an expected failure.
