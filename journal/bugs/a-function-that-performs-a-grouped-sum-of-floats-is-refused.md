# A function that performs a grouped sum of floats was refused

Found by a review of [an earlier fix](an-aggregates-error-passes-a-functions-if-and-its-handler.md), before any release had it. A function called for each row gave 0A000 for `PERFORM ... GROUP BY ... HAVING sum(float)`, and for such a sum under `WHEN OTHERS`.

- **Cause.** The compiler had begun to count the overflow of a sum among the errors that a query may raise.
- **Fix.** An aggregate's or a window function's own error has a function refused only if a handler names it or its class.
- **Test.** The regression script of this name.
- **Cost.** As in the last release, such an error fails the statement though OTHERS would catch it in PostgreSQL, and one in a later group of a PERFORM may go unraised.
