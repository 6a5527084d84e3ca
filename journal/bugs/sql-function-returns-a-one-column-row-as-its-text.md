# Sql function returns a one column row as its text

**How it showed.** A SQL function that ended in `SELECT t FROM t` put the row's text in its only column.

**Cause.** The body's outputs were always paired with the result's fields.

**Fix.** An only output that is a row is expanded, whether or not the function is inlined.

**Test.** `bugs/queries/sql-function-returns-a-one-column-row-as-its-text.py`, and `scripts/names_in_functions.sql`.
