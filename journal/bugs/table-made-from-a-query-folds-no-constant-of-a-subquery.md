# A table made from a query folded no constant of a subquery

**Showed.** `CASE WHEN y = 1 THEN price ELSE 0 END`, where `y` is a constant that a subquery in FROM outputs, made a `numeric` column. PostgreSQL makes `numeric(10,2)`, and so rounds the rows that are added later.
A materialized view's columns were never [folded](table-made-from-a-query-loses-rare-modifiers.md), even for `CASE WHEN true`. The rows that the query itself makes were right in both.

**Cause.** Modifiers were folded from the syntax of one expression, and only for CREATE TABLE AS. PostgreSQL takes them from a plan into which it has merged the subqueries.

**What failed.** A first attempt kept the constants by column for the whole statement, and was undone. An independent review found four columns that gained a modifier which PostgreSQL does not give, so that later amounts were rounded:
the constant came from a VOLATILE SQL function, stood beside a call of a volatile PL/pgSQL one, was read as a whole row, or came from a WITH query that an unused one also names. And a column beside a MATERIALIZED query of a constant lost its modifier.

**Fix.** A query knows only the constants of the plain subqueries in its own FROM, which it can pass on as its outputs. A list that has anything volatile, a user's function or a stable value gives none, and a whole row is never folded.
A materialized view is folded as a table is, unless it reads a view or calls a user's function.

**Test.** `regressions/table-made-from-a-query-folds-no-constant-of-a-subquery.sql`. `unfolded_subquery_constants.sql` holds the five cases that the first attempt broke.

**Cost.** None. [Other constants](table-made-from-a-query-folds-no-constant-of-a-with-query.md) are still not followed.
