# Making an endless recursion's rows on demand

**Problem.** A window, a join's build side and a stored WITH query take all of their input first, so an endless recursion beneath one never gave a row.
[Tallies](recursion-limits.md) end it for the limits that they can count to. Seven shapes were known in which they could not, and a cursor has no count at all.

| Option | Verdict |
| --- | --- |
| More cases for tallies | Each earlier one left others, and none helps a cursor. Not built. |
| Operators that work on demand | The executor's phases are what keeps its sites from deadlock, and each new operator is a new form of plan. Not built. |
| Refuse a plan that waits for such a recursion | A UNION, or a step with an outer join, may end after all, and so does any recursion whose seed is empty. That would refuse queries that answer. Not built. |
| Interpret every such query row by row | Those that end would lose their parallel joins and their spilling. Not built. |
| **Interpret it beside the plan** | Chosen. It needs nothing of the planner or the executor. |

If a recursion whose step has no WHERE flows into an operator that takes all rows, and the query has given none for a second, `crates/dispatch/src/row_by_row` starts on the bound plan.
It pulls one row at a time through filters, projections, limits, unions, nested loops, WITH queries and windows without keys. Everything else it has the executor compute, as small queries on the same snapshot.
Whichever finishes first gives the result. For an INSERT, the interpreter's rows become a VALUES list, and the write is run again. It is also tried, for ten seconds, if the plan fails for a row.
A broken constraint is not such a failure. It once was, and the fuzzer saw a write draw other numbers at its second try and so pass its CHECK.

- An error is a value of its row until it is used. That is how CASE and OR guard a subquery, which the binder has already made a join. A recursion uses all values of its own rows.
- The small queries keep the order of a window or a series, which a client is not given. At first they did not, and `string_agg` over a union took a window's partitions as they came.
- A window is computed over all of its input so far, which is read ahead until it has doubled. Reading ahead could wait for ever behind `WHERE n < 5`, so it pauses after some rounds.
- A cursor cannot wait for the end. It goes over to the interpreter at its first row, if the recursion plainly makes a row of each row, or a trial of it lasts 1,000 rounds or fails.

`ledgerline.force_probes` starts the interpreter at once, unless the query moves a sequence, so one run of the scripts tests it on all of their recursions.

## Costs

Such a query answers after a second. One that ends by itself, but takes longer, has the interpreter's work beside it: a core of the coordinator, and the scans of its tables.
The interpreter cannot spill. Once an operator keeps 16 MiB it gives up, and the plan goes on. Under a window or a UNION that is after some 100,000 rows.
A cursor that has gone over then [goes back to the plan](bugs/a-cursor-over-a-deep-recursive-union-runs-out-of-memory.md), or fails with 53200 if the recursion plainly has no end. Such a cursor's joins are nested loops, with a query for each row if the other side has over 1,000.

## Left

The interpreter runs beside the plan, so it may have [no effect](bugs/endless-recursion-with-an-effect-under-a-window-never-stops.md) beneath the limit. It does not serve an UPDATE, DELETE or FOR UPDATE,
a query of files, a plan of over 200 nodes, or one that has sent rows. It cannot stop at a computed LIMIT, or stream through a full join. Its small queries need a second slot of their resource group.
