# The row of a function took the names of its aliases

- **Seen:** Beyond a subquery, the whole row of `f() x (a, b)` had the fields `a` and `b`, and not those of the table whose rows `f` returns.
- **Cause:** The row's shape was made from the aliases.
- **Fix:** It has the table's names, except directly in `(x).a` and `(x).*`, as in PostgreSQL.
- **Test:** The reproduction, and `rare_definitions.sql`.
- **Review:** An independent review found that no view could hold `(x).a` any more, since a view stores the row with a cast, and that views of earlier builds failed. A view that cannot be bound with its own types,
  and has such a row or [one before an array subquery](row-before-an-array-subquery-is-taken-apart.md), is now bound again as those builds read it (`RowReading`), also in a restore. `sql/dump.rs` tests that.
  A field that goes by an alias is stored by that name, or a rename of the table's column would break the view.
- **Cost:** A function's body that takes such a field by its alias beyond a subquery, which PostgreSQL refuses, must be rewritten.
