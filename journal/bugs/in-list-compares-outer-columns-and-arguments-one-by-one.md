# IN list compares outer columns and arguments one by one

**How it showed.** A function with `rate IN (a, b)`, over a `real`, found the row for the constant 0.1 and not for a column that held 0.1.
So did a correlated subquery, and `char(n)` beside `text` with trailing blanks.

**Cause.** PostgreSQL gives a common type to the items that use no column of their own query. We gave it only to those that use no column at all.

**Fix.** Outer columns, a function's arguments and uncorrelated subqueries count too (`Binder::is_fixed`). It costs nothing.

**Test.** `bugs/regressions/in-list-compares-outer-columns-and-arguments-one-by-one.sql`.
