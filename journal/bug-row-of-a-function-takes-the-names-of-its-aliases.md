# The row of a function took the names of its aliases

- **Seen:** Beyond a subquery, the whole row of `f() x (a, b)` had the fields `a` and `b`, and not those of the table whose rows `f` returns.
- **Cause:** The row's shape was made from the aliases.
- **Fix:** It has the table's names, except directly in `(x).a` and `(x).*`, as in PostgreSQL.
- **Test:** The reproduction, and `rare_definitions.sql`.
- **Cost:** A stored view that took such a field by its alias beyond a subquery, which PostgreSQL refuses, must be replaced.
