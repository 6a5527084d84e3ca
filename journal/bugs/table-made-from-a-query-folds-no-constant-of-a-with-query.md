# A table made from a query folds no constant of a WITH query (open)

**Shows.** As [for a subquery](table-made-from-a-query-folds-no-constant-of-a-subquery.md), a new column lacks the modifier of a CASE's only live branch. The constant comes from a WITH query, a view, a LATERAL or outer query,
or a list that also has a user's function or a stable value. A materialized view that reads a view or calls a user's function is not folded at all.

**Cause.** Whether PostgreSQL merges a WITH query is known only once all its readers are bound, and whether it merges a LATERAL one only once the joins around it are.

**What failed.** The first attempt for subqueries followed these too, and gave modifiers that PostgreSQL does not, which rounded later rows.
And REFRESH casts to a materialized view's columns, so once a view or a function beneath it was replaced, it would round a branch that PostgreSQL does not. Both are worse than a missing modifier.

**Test.** `definitions/table-made-from-a-query-folds-no-constant-of-a-with-query.sql`, an expected failure.
