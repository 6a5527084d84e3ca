# CASE does not guard the offset of a frame (open)

**Shows.** `CASE WHEN id > 100 THEN (SELECT count(*) OVER (ROWS -1 PRECEDING) FROM t) END` fails with 22013, though no row takes the branch. So does an offset that is NULL or cannot be computed.

**Cause.** A plan holds a frame's offset as a value, so the binder computes it.

**Mended in part.** The error quoted a variable of a SECURITY DEFINER function, as in `RANGE w::interval PRECEDING`. Now it keeps only its SQLSTATE there, even if a row needs the window.
PL/pgSQL's evaluator binds a query before the session does, and did not know that it was in such a function. `rights::a_call_that_no_row_needs_tells_nobody_its_hidden_argument` tests this.

**Still open.** The binder would have to take a valid offset, and give the subquery a `(fail)` filter that runs even if it has no rows. That has not been tried.

**Test.** `promise/case-does-not-guard-the-offset-of-a-frame.sql`, an expected failure.
