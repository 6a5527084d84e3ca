# Ending a recursion for its limits

PostgreSQL makes a recursion's rows as they are asked for, so a LIMIT ends one that has no end of its own. Here that was so only while the rows streamed to the limit.

Now `planner::recursion_limits` passes each limit's *demand* down to the recursion, through filters, projections, joins, UNION ALL and WITH. EXISTS demands one row.
Each round gets one more row, its *tally*, which counts the rows that have reached each limit, by a copy of the nodes between. No round follows once all counts are met.
That is an ordinary plan, so no format changes, it spills, and decorrelation gives each outer value a tally of its own.

A correlated limit becomes a window, which needs its rows sorted. If another limit or an offset stands between it and the recursion, that one's rows are sorted as they were made.
Without this it took an arbitrary one (50 for 3); `endless_recursion.sql` has the case.

What a copy could not repeat, a plainly endless recursion *absorbs*: it computes a volatile value, a user's function, a subquery with a limit, a row's number or an offset itself,
as one more column, and the tally and the limit both read that. A bound on `row_number()` is a demand too, as it is in PostgreSQL 15. `uncounted_recursion.sql` has these.

| Instead | Why not |
| --- | --- |
| A copy of the recursion for each reader | Copies could disagree on which rows come first. It is done only for an endless one that is not volatile, and reads no table or has one row in each round. |
| Counters in the executor's operator | There is one for each outer value, so they would have to spill, and could not count through a subquery. |
| Running the subquery for each outer row | The executor has no such join. It would be a new form of plan, so tallies would have to stay for older cluster versions. |
| Cutting it anywhere, and running the statement again if a limit came out short | A statement that has had effects, or has sent rows, cannot be run again. |

## Costs

A round with a tally has an aggregate and a join more, which matters where rounds are many and small: 20,000 rounds of one row took 4 s in a debug build on a busy machine.
A correlated walk up a hierarchy from 200,000 rows, under LIMIT 1, took 1.4 s where it took 0.1 s.
A recursion that streams to its limit has no tally.

## Not ended

A tally runs on the recursion's one site. So it counts through a join with a table, through a function of the coordinator, for outer rows that the recursion itself
does not use, or through what can fail in one of several readers, only if the step plainly makes a row of each row. With a WHERE in its step, such a recursion is computed to its own end,
unless that is a bound which a million rounds from a constant seed do not reach.
So is a UNION, unless its step adds a constant to a column or it comes before a sorted side of a join: it may come back to a row, and cutting one that did gave `sorted JOIN r LIMIT 3` the wrong rows.
Nothing is [counted](bugs/endless-recursion-under-a-running-total-never-stops.md) through `lead`, a filter on `lag` or a running total, ANY, `nextval`, a larger limit, or a join with another endless recursion.
If a round has several rows, nor is it through a filter on `row_number`, or for a correlated reader of a shared recursion that reads a table.
Most of those are [computed row by row](recursions-on-demand.md) instead.
