# Calls were made beyond a limit over unions and subqueries

**How it showed:** A sequence had moved further than in PostgreSQL. The limit was over a UNION ALL, or WHERE tested the drawn value with a subquery, above `row_number() OVER ()`,
or under a correlated limit, where later outer rows got higher values too. A correlated subquery also drew out of its written order, if a condition on the outer row sank beneath its calls.

**Cause:** A limit [paced the calls](calls-are-made-beyond-a-limit-over-stored-or-numbered-rows.md) only through filters and projections. Decorrelation looked for the sort beneath the calls, but not through a filter.

**Fix:**

- Such calls, their unions and the joins of their subqueries are placed on one site, with a *valve* beneath the calls (`place/paced.rs`). The limit, or the top-N sort beneath it, lets through only as many rows as it lacks.
  The sort stays, so a join that spills costs calls, and never the order.
- A correlated limit counts anew for each outer row, and its valve drops that row's other candidates.
- `row_number() OVER ()` is computed beneath the calls.

Nothing is paced in a statement that sorts, groups or joins its calls beneath a limit, since PostgreSQL makes them all there. Nor is a condition that calls over sorted rows, which PostgreSQL tests before it sorts.

**Test:** The reproduction, and `calls_paced.sql` in every mode. The subqueries are only in the former, since they are not paced when their join spills.

**Cost:** These statements run with one worker on one site from their calls upwards, and fetch no column late. A correlated limit asks the coordinator at least once for each outer row,
where it asked once for a batch: 20,000 outer rows took 8 s in a test build on a busy machine, and 0.1 s before.
At first it asked for every candidate row, and half a million that met no condition took over 20 s. An independent review found that. After 4,096 round trips, each outer row now makes four and then goes by forecasts.
No format changes: a valve is a limit without counts, which an older segment leaves open. EXPLAIN shows it as a bare `Limit`.

[Some limits](calls-are-made-beyond-a-limit-over-joined-rows.md) are still open.
