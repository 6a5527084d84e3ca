# A WITH query drew for rows that are never read

**How it showed:** A sequence had moved further than in PostgreSQL. The rows were right.

**Cause:** PostgreSQL computes a WITH query as its rows are read, and here it is computed whole. Nor was one gated if another WITH query read it.

**Fix:** The rows that each node can be asked for are worked out from the top, through filters, fences, UNION ALL and several scans, and the rest are dropped beneath
the calls (`planner/src/calls_on_demand.rs`). That serves derived tables too. The readers of a WITH query now include those of the WITH queries that read it.

**Test:** The reproduction, and `calls_in_turn.sql`.

**Cost:** With a filter between the limit and a sorted WITH query, its rows are counted by a window on one segment.

[Some limits](calls-are-made-beyond-a-limit-over-joined-rows.md) still cannot be worked out.
