# Calls are made beyond a limit over stored or numbered rows (open)

**Shows.** A sequence has moved further than in PostgreSQL. The rows are right. A WHERE tests the drawn value, and the rows are those of a WITH query or the limit is a subquery.
Or the limit's subquery is volatile, correlated, reads a WITH query, or has a limit or a window of its own.
Or the WHERE refuses so many drawn values that the limit [stops pacing them](bug-limit-asks-for-each-refused-value-alone.md). To be exact there, unused values would have to be given back.

**Cause.** A limit [paces the draws](bug-calls-are-made-beyond-a-limit-that-is-not-known-beforehand.md) only through filters and projections. These rows are first stored or numbered, which reads them all.
And a count that might differ from one run to the next cannot be computed a second time beneath the calls.

**Tried.** The plainer cases are mended. These need a limit whose count is known only at run time, and a WITH query that is computed as it is read.

**Test.** `wrong/calls-are-made-beyond-a-limit-over-stored-or-numbered-rows.sql`, an expected failure.
