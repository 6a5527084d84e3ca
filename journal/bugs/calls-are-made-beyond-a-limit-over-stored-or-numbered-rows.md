# Calls were made beyond a limit over stored or numbered rows

**How it showed:** A sequence had moved further than in PostgreSQL. A WHERE tested the drawn value of a WITH query or under `LIMIT (subquery)`, or refused thousands of values, or the limit's subquery might not give the same count twice.

**Cause:** A limit [paces the draws](calls-are-made-beyond-a-limit-that-is-not-known-beforehand.md) only through a stream, and these rows were first stored or numbered. Pacing also stopped after 4,096 round trips.

**Fix:**

- A count that an uncorrelated subquery gives is computed by a query of its own, and a plain limit takes its place (`dispatch/src/limits.rs`). If that query fails, the statement is planned as written.
  Any other count is stored if it might vary, and read again beneath the calls. That mends `LATERAL (SELECT * FROM draws LIMIT o.n)` too, which gave all outer rows the same values.
- A WITH query with one reader is computed in that reader's place.
- After 4,096 cuts, a limit tries its filters on a forecast of the sequence, and draws at once for as many rows as that says. A wrong forecast leaves a gap, and never a wrong row.
- Pacing passes other limits. The demand passes `row_number() OVER ()`, a sort of rows that are so sorted already, and conditions with subqueries or outer columns.

An independent review found that the count's query could run a WITH query's INSERT or DELETE, read a sequence before the statement had set it, raise 55000 for a branch that no row takes,
and see another version of a volatile WITH query through a second one. A count that writes, is volatile, calls a function of the session or reads a system view is now left in its statement.

**Test:** The reproduction, and `calls_up_to_limits.sql`.

**Cost:** One more query for such a count, which EXPLAIN does not run or show. A subquery in the WHERE between the calls and the limit is computed twice. No format changes.

[Some limits](calls-are-made-beyond-a-limit-over-joined-rows.md) are still open.
