# A subquery drew for each row, though only an unread column used that row

- **Seen:** By an independent review. `(SELECT r FROM (SELECT nextval('s') AS r, t.id AS a) d)` drew for each row of `t`, and PostgreSQL once. So did a LATERAL item with a DISTINCT over such a query.
- **Cause:** Pruning keeps every unused expression that ties a volatile query to its outer row. PostgreSQL forgets the unread outputs of a query in FROM before it asks whether a subquery is correlated.
- **Fix:** `unread_correlations.rs` drops those outputs first, if that leaves no outer column at all. It does so in a scalar subquery, and in a LATERAL item that draws beneath a grouping, whose rows PostgreSQL keeps. No format changes.
- **Test:** `regressions/a-subquery-draws-for-each-row-though-only-an-unread-column-uses-it.sql`. Of 500 generated queries, 61 came to agree with PostgreSQL, and none ceased to. [Other forms](a-subquery-that-only-an-unread-column-correlates-draws-otherwise.md) are still open.
- **Cost:** None.
