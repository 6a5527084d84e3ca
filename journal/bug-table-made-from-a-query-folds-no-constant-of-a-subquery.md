# A table made from a query folded no constant of a subquery

- **Seen:** `CASE WHEN y = 1 THEN price ELSE 0 END`, where `y` is a constant that a subquery in FROM outputs, made a `numeric` column. PostgreSQL makes `numeric(10,2)`, and so rounds the rows that are added later. A materialized view's columns were never [folded](bug-table-made-from-a-query-loses-rare-modifiers.md).
- **Cause:** Modifiers were folded from the syntax of one expression, and only for CREATE TABLE AS. PostgreSQL takes them from a plan into which it has merged the subqueries.
- **Fix:** The binder notes the constant outputs of the subqueries, views, WITH queries and single rows of VALUES that PostgreSQL merges. It forgets them where an outer join or a subtotal may make them NULL. A materialized view is folded too, [unless its branch could change](bug-table-made-from-a-query-folds-no-constant-that-may-change.md).
- **Test:** The reproduction, and `folded_subquery_constants.sql`.
- **Cost:** Such a statement computes its constant outputs twice. If a CASE or COALESCE reads a constant column, and a WITH query that has one turns out not to be merged, none of that query's outputs is folded.
