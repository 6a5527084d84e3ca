# A LATERAL query drew once beside a subquery that nothing read

- **Seen:** By an independent review. `t, LATERAL (SELECT random() AS r, (SELECT t.id) AS a FROM u ORDER BY id LIMIT 1) d` gave every row of `t` one `r`, unless `a` was read too.
- **Cause:** Pruning keeps an unused expression that ties a volatile query to its outer row. But it dropped the join of an unread subquery, which may be the only tie.
- **Fix:** The outer columns of a dropped join stay, as unused columns. No format changes.
- **Test:** `wrong/a-lateral-query-draws-once-beside-an-unread-subquery.sql`.
- **Cost:** Those calls are made for each outer row. If the query sorts by the drawn value, PostgreSQL reuses its sort and so gives one value, which Ledgerline used to match. Its manual says that a LATERAL item is evaluated for each row.
