# CASE did not guard the offset of a frame, or a count that cannot be computed

- **Seen:** `CASE WHEN id > 100 THEN (SELECT count(*) OVER (ROWS -1 PRECEDING) FROM t) END` failed with 22013, though no row took the branch. So did an offset that is NULL or a bad cast, and a bad cast in LIMIT, OFFSET, TABLESAMPLE or a percentile. Such an error could quote a variable of a SECURITY DEFINER function.
- **Cause:** The binder computes these constants, and failed at once.
- **Fix:** In a subquery of an expression, a WITH query or an inlined function, it leaves the failure to the running query. A count or fraction stays in the plan. A window with a bad offset gets an input that fails when it is read, by the new function `(failure)`. In a SECURITY DEFINER function that error keeps only its SQLSTATE.
- **Test:** The reproduction, `guarded_constants.sql`, and `rights::a_call_that_no_row_needs_tells_nobody_its_hidden_argument`.
- **Cost:** Below cluster version 3 a bad offset still fails at once. A WITH query with a negative LIMIT numbers its rows before it fails. A percentile's array of fractions must be known to the binder, so it still fails at once.
