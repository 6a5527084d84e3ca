# The order that a subquery wrote

PostgreSQL passes rows from node to node in order, so people rely on an ORDER BY in a view, a WITH query or a function: they take its first rows,
number them, collect them, and draw ids for them. Here rows keep no order through a join, a motion or a spill. Three places each looked a short
way down the plan for a sort, and each stopped at other nodes.

Now `plan::RowOrders` says which rows have an order, and one pass (`planner::written_order`) runs before any rewrite. It gives the order's keys to each *reader*:

| Reader | Gets |
| --- | --- |
| the client, a limit, `nextval` or a function with an effect | a sort directly beneath it; sequences are then drawn on one segment |
| `string_agg`, `array_agg` and the JSON aggregates | an ORDER BY of its own |
| a window function that tells peers apart, and so DISTINCT ON | more sort keys, in a window of its own |
| another sort | more sort keys |

An order passes filters, projections, limits, subqueries, windows, sets, LATERAL, a join with one row, any other join, UNION ALL, WITH and RETURNING.
If both sides of a join are sorted, it is the first side's. It does not pass a grouping or DISTINCT, where PostgreSQL's own order depends on its plan.

A window's ORDER BY is an order too, for every reader but the client, who did not ask for it. It breaks the ties only of a sort or a window whose keys it begins with.
A window whose result [nothing reads](bugs/a-window-that-nothing-reads-reorders-its-rows.md) gives no order.

| Instead | Why not |
| --- | --- |
| A physical property that every operator must deliver | Joins, spills, ranges and each rewrite would have to keep it, and one that forgot would be wrong only at size. Keys that are spelled out cannot be lost. |
| Numbering all sorted rows at once | It would stop filters from sinking, and turn a top-N into a whole sort. Rows are numbered only where ties would show: beneath a set, and in a WITH query that is kept. |
| Tie-breaking keys in every window | They change the plan's format, so only a frame that excludes peers has them. `last_value` over a RANGE has its frame's ends found as row numbers instead. |

## Costs

The only change of format is `Window::tie_breakers`. A query that reads a sorted subquery through a join or a window now sorts after it. `INSERT ... SELECT ... ORDER BY` into a serial column passes through one segment.
An INSERT with RETURNING or ON CONFLICT numbers its rows with a window if they have an order or come from a WITH query.

## Not kept

A window with a volatile key takes peers in any order.
