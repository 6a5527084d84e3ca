# Alias of a one column function is a row and not its value

**How it showed.** `SELECT x FROM f() x` gave a row of one field for a user's function of one column.

**Cause.** Its FROM item was always an anonymous record.

**Fix.** It is now the value, or a row of the table that the function returns. If its columns have aliases, its JSON keeps the table's names, as in PostgreSQL.

**Test.** `bugs/regressions/alias-of-a-one-column-function-is-a-row-and-not-its-value.sql`, and `scripts/names_in_functions.sql`.
