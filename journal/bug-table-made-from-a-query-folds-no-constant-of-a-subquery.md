# A table made from a query folds no constant of a subquery (open)

**Shows.** `CASE WHEN y = 1 THEN price ELSE 0 END`, where `y` is a constant that a subquery in FROM outputs, makes a `numeric` column. PostgreSQL makes `numeric(10,2)`, and so rounds the rows that are added later.
A materialized view's columns are never [folded](bug-table-made-from-a-query-loses-rare-modifiers.md), even for `CASE WHEN true`. The rows that the query itself makes are right in both.

**Cause.** Modifiers are folded from the syntax of one expression, and only for CREATE TABLE AS. PostgreSQL takes them from a plan into which it has merged the subqueries.

**Still open.** A materialized view could fold as a table does. But REFRESH casts to its columns' types, so once a view or a function beneath it was replaced, it would round a branch that PostgreSQL does not.
That is worse than a missing modifier, which PostgreSQL's own WITH NO DATA lacks too.

**What failed.** The binder noted the constant outputs of the subqueries that PostgreSQL merges, and folded materialized views that read no view or function. That mended the reproduction, but was undone.
An independent review found four columns that gained a modifier which PostgreSQL does not give, so that later amounts were rounded: the constant came from a VOLATILE SQL function, stood beside a call of a volatile PL/pgSQL one,
was read as a whole row, or came from a WITH query that an unused one also names. And a column beside a MATERIALIZED query of a constant lost the modifier that it had.

**Test.** `wrong/table-made-from-a-query-folds-no-constant-of-a-subquery.sql`, an expected failure. `unfolded_subquery_constants.sql` holds the five cases that the attempt broke.
