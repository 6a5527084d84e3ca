# Calls are made beyond a limit over joined rows (open)

**Shows.** A WHERE tests the drawn value, and the sequence moves further than in PostgreSQL. The test has a subquery, or a window lies between, or the WITH query that draws has several readers. The rows are right.
If the limit is in a correlated subquery, the later outer rows also get higher values. No value is given twice.
The sequence also moves too far if the limit is over a UNION ALL, over a recursion whose WHERE has a subquery, or is computed and sorts rows as they already are.
So it does under `FETCH FIRST (subquery) ROWS WITH TIES`, and if a WHERE over a UNION ALL has a subquery that can both fail and vary, where the rows also get higher values.

**Cause.** Only the calls can tell how many rows are needed, and a limit paces them only through filters, projections and limits. A join, a window or a spool reads all its rows first, and a correlated limit is a window.

**Tried.** The [streaming cases](bug-calls-are-made-beyond-a-limit-over-stored-or-numbered-rows.md) are mended. Three ways were worked out on paper for the rest:

- A trial run on a forecast of the sequence, to find the last row that is read. If another session draws meanwhile, the real run may return too few rows, which is worse.
- Running the statement again for a few more rows each time. That is quadratic.
- Giving unused values back. The leader would need a new call, the limit would have to report the last value that it took, and a correlated subquery would still be wrong.

It needs an executor that can run a subquery for one outer row, and a join that keeps the order and the batches of its probe side.

**Test.** `wrong/calls-are-made-beyond-a-limit-over-joined-rows.sql`, an expected failure.
