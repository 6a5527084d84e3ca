# A table made from a query folds only common calls (open)

**Shows.** `CASE WHEN sqrt(4) = 2 THEN price ELSE 0 END` makes a `numeric` column, where PostgreSQL makes `numeric(10,2)`. So does a condition with a user's IMMUTABLE function, with a cast of anything but a literal, or with `||` of anything but two quoted literals.

**Cause.** [Only a list of functions is folded](bug-table-made-from-a-query-folds-no-call.md).

**Still open.** It needs the volatility of each overload and cast as PostgreSQL has it.

**Test.** `wrong/table-made-from-a-query-folds-only-common-calls.sql`, an expected failure.
