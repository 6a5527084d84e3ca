# A union of a sorted and an endless query under a subquery never ends

**How it shows.** A LIMIT does not end such a union if the WHERE between them has a subquery. It ended before written orders were kept, though with any rows.

**Cause.** The limit sorts the whole union. Its endless input is [limited first](bug-union-of-a-sorted-and-an-endless-query-hangs.md) only through filters and projections.

**Still open.** Leaving the union unsorted would give the wrong rows wherever the recursion ends, which is far more common.

**Test.** `bugs/promise/union-of-a-sorted-and-an-endless-query-under-a-subquery-never-ends.py`.
