# Calls are made beyond a limit over joined rows (open)

**Shows.** The sequence moves further than in PostgreSQL. No value is given twice.

- WHERE tests the drawn value in one of several readers of a WITH query, above a second ORDER BY, or above a window, unless that is `row_number() OVER ()` right over the calls.
  Or it does so with a subquery whose join spills, is expected to hold more than 16 MB, or refuses more than about 8,000 values.
- A correlated limit is over a subquery or a UNION ALL, is in the step of a recursion, or takes more than 255 rows. The later outer rows also get higher values.
  So it is if a condition that does not read the drawn value can fail, as `(id + 1) % 2 = 0` can. A join keeps that from sinking to rows that no outer row selects.
  [A condition on the drawn value](a-condition-that-can-fail-keeps-a-correlated-limit-from-pacing.md) needs no such join, and is mended.
  With every rule disabled, a condition on an outer column that is written above the calls is also tested too late.
- A limit has made 4,096 round trips, counting all outer rows of a correlated one, and goes by forecasts. Those are wrong if WHERE calls `random()`, or another session draws meanwhile.
- The limit is over a VALUES list with a join, a set or a UNION ALL between ([a plain one](calls-are-made-beyond-a-limit-over-values.md) is mended), over a recursion whose WHERE has a subquery, or is computed and sorts rows as they already are, or is `FETCH FIRST (subquery) ROWS WITH TIES`.
- A WHERE over a UNION ALL has a subquery that can both fail and vary. The rows also get higher values.
- A condition waits for a window, as `r < 2.5` on a `row_number` does, and the limit sorts as that window does. [Without a condition](calls-are-made-beyond-a-limit-that-sorts-as-a-window-does.md) that is mended.
- A subquery between the calls and the limit makes calls itself, or has a guard.

It may also move less: a limit over a grouping that is joined to a recursion can end the query before all segments have made their calls. [Any other waits for them](a-limit-over-a-grouping-ends-before-every-segment-has-drawn.md).
And a row of VALUES that a limit spares does not fail on a constant such as `2147483647 + 1`, which PostgreSQL computes while it plans (its manual, section 4.2.14). A division by zero mostly does.

**Cause.** Only the calls can tell how many rows are needed, and a window, a spool or a join that spills reads all its rows first.

**Tried.** [Streams](calls-are-made-beyond-a-limit-over-stored-or-numbered-rows.md) are mended, and so are [unions, subqueries and most correlated limits](calls-are-made-beyond-a-limit-over-unions-and-subqueries.md), by making the calls on demand on one site.
That does not reach the rest:

- A spool is written whole before its readers start, which is why no site can wait for ever.
- A correlated limit credits the rows that arrive to the outer row whose turn it is. A join may hold rows back, and a union has all outer rows in each branch, so it could drop a row that is wanted.
- Its count travels in a partition top-N, which has one byte for it. More needs a new version of the plan's format.

Four other ways were worked out on paper:

- A recursion that makes the calls of one row in each round. Its step may read all rows in each round, which is quadratic.
- A trial run on a forecast of the sequence, to find the last row that is read. If another session draws meanwhile, the real run may return too few rows, which is worse.
- Running the statement again for a few more rows each time. That is quadratic too.
- Giving unused values back. The leader would need a new call, the limit would have to report the last value that it took, and a correlated subquery would still be wrong.

**Test.** `queries/calls-are-made-beyond-a-limit-over-joined-rows.sql`, an expected failure.
