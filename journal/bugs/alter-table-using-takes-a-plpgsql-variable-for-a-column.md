# Alter table using takes a plpgsql variable for a column

**How it showed.** In PL/pgSQL, ALTER COLUMN ... USING took a variable for a column, and overwrote every row.

**Cause.** Every statement was given the variables, so checks, defaults and views could capture them too.

**Fix.** As in PostgreSQL, only queries, writes, CALL, EXPLAIN, DECLARE and CREATE TABLE AS get them. It costs nothing.

**Test.** `bugs/regressions/alter-table-using-takes-a-plpgsql-variable-for-a-column.sql`, and `scripts/names_in_functions.sql`.
