# An uncorrelated part of a subquery was drawn too often or too seldom

**How it showed:** A volatile derived table inside LATERAL was drawn for each outer row, and an arm of a UNION inside EXISTS only once. PostgreSQL does the opposite.

**Cause:** Everything in an EXISTS was drawn once, and nothing in a LATERAL item.

**Fix:** Both go by what PostgreSQL merges into the outer query (`Merged` in `decorrelate/volatile.rs`): joins, filters and projections that are not volatile.
A part is drawn once only if nothing else lies above it.

**Test:** The reproduction, and `calls_in_turn.sql`.

**Cost:** An EXISTS with a UNION, HAVING or OFFSET over a sample draws that sample for each outer row, as PostgreSQL does.
