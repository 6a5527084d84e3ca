# A union of a sorted and an endless query under a subquery never ends

**How it showed.** A LIMIT did not end such a union if the WHERE between them had a subquery. It ended before written orders were kept, though with any rows.

**Cause.** The limit sorts the whole union. Its endless input was [limited first](union-of-a-sorted-and-an-endless-query-hangs.md) only through filters and projections.

**Fix.** The recursion [ends itself](../recursion-limits.md), and counts its rows through the subquery too.

**Test.** `queries/union-of-a-sorted-and-an-endless-query-under-a-subquery-never-ends.py`, `scripts/endless_recursion.sql`.
