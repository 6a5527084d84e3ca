# An endless recursion under a limit with EXISTS never stopped

- **Seen:** `LIMIT CASE WHEN EXISTS (...) THEN 2 ELSE 3 END` ran until it was cancelled. So did a computed or correlated limit over `(SELECT n FROM r OFFSET 2)`.
- **Cause:** Only scalar subqueries were copied into the [tally](../recursion-limits.md), and only a constant demand with no filter passed an offset.
- **Fix:** Any subquery of a count is copied, and an offset is added to any count. Under a filter, the recursion numbers its own rows, and the offset becomes a condition on that number.
- **Test:** The reproduction, and `uncounted_recursion.sql`.
- **Cost:** Such a recursion has a tally.
