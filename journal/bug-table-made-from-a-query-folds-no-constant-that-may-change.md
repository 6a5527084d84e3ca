# A table made from a query folds no constant that may change (open)

**Shows.** A materialized view's column lacks the modifier of a CASE's only live branch if the query reads a view, calls a user's function, or casts a float to text.
So does a column of CREATE TABLE AS if the constant is a call in FROM, as in `FROM abs(1) y`. The rows that the query itself makes are right in both.

**Cause.** [The other materialized views are folded](bug-table-made-from-a-query-folds-no-constant-of-a-subquery.md). In these, replacing the view or the function, or changing a setting, can bring another branch to life.
PostgreSQL's REFRESH then stores values that break the column's modifier. Ours casts to the column's type, and would round them.

**Still open.** A rounded value is worse than a missing modifier, which PostgreSQL's own WITH NO DATA lacks too. Nobody can add rows to a materialized view. The call in FROM has not been tried.

**Test.** `wrong/table-made-from-a-query-folds-no-constant-that-may-change.sql`, an expected failure. `folded_subquery_constants.sql` checks that such a REFRESH does not round.
