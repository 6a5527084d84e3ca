# An aggregate in an unused window did not group its query

Found by an independent test of queries. `SELECT 1 FROM t WINDOW w AS (ORDER BY count(*))` gave a row for each of the table's.

- **Cause.** A named window was bound only when a call used it.
- **Fix.** The keys of the others are bound too, and a view keeps such a window if it has added an aggregate.
- **Test.** The regression script of this name.
- **Cost.** A wrong name in an unused window is now an error, as in PostgreSQL. A set-returning call there gets 0A000, as it does in a window that is used. A view that was made earlier has lost its window, and must be made again.
