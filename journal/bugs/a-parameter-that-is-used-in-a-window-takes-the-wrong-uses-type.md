# A parameter that was used in a window took the wrong use's type

- **Found by** a review of the fix for the types of parameters.
- **How it showed.** A cut-off lost its time if a window also compared it with a date.
- **Cause.** PostgreSQL reads windows last, FILTER before an aggregate's ORDER BY, and the subquery of IN before its left side.
- **Fix.** Those are typed in the same order. A window counts as last in its whole statement, and not only in its own query.
- **Tests.** The reproduction of this name.
- **Cost.** None.
