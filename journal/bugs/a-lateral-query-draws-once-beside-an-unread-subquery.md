# A LATERAL query drew once beside a subquery that nothing read

- **Seen:** By an independent review. `t, LATERAL (SELECT random() AS r, (SELECT t.id) AS a FROM u ORDER BY id LIMIT 1) d` gave every row of `t` one `r`, unless `a` was read too.
- **Cause:** Pruning keeps an unused expression that ties a volatile query to its outer row. But it dropped the join of an unread subquery, which may be the only tie.
- **Fix:** The outer columns of a dropped join stay, as unused columns. No format changes.
- **What failed:** At first that held inside a scalar subquery too, where PostgreSQL draws once. An independent review found it, and [that is as it was](a-subquery-that-only-an-unread-column-correlates-draws-otherwise.md).
- **Test:** `regressions/a-lateral-query-draws-once-beside-an-unread-subquery.sql`.
- **Cost:** Those calls are made for each outer row. If the query sorts by the drawn value, or has it under DISTINCT, a FULL JOIN or a recursion, PostgreSQL reuses those rows and so gives one value, which Ledgerline used to match. Its manual says that a LATERAL item is evaluated for each row.
  Of 687 generated LATERAL queries, 415 came to agree with PostgreSQL and 42 ceased to.
