# Calls were made beyond a limit that is not known beforehand

**How it showed:** A sequence had moved further than in PostgreSQL. The rows were right. The limit of the outer query was a subquery, or its WHERE tested the drawn value.

**Cause:** `calls_on_demand.rs` drops the unread rows before the calls, so it had to know which they are while planning.

**Fix:** The subqueries of a LIMIT and OFFSET are run once more beneath the calls, where the rows are counted. Where the drawn value decides, the sort beneath the limit
is taken out, since the draws were made in its order. The executor then gives the node that draws no more rows at a time than the limit still lacks (`operators/limit.rs`).

The second run at first lost the guard of a CASE or COALESCE in the count, and raised the errors of subqueries that are not needed. The counts are now computed right above their subqueries.

**Test:** The reproduction, and `calls_under_limits.sql`.

**Cost:** The rows are counted on one site. A small limit whose WHERE refuses most drawn values asks for those a few at a time, each time with a round trip:
refusing 20,000 under LIMIT 1 took 8 s in a test build, where drawing for a million rows took 1.4 s.
Those round trips are now [bounded](limit-asks-for-each-refused-value-alone.md).

[Some limits](calls-are-made-beyond-a-limit-over-joined-rows.md) are still open.
