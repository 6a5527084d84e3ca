# A LATERAL query drew again for a row that its inner list ignores

- **Seen:** `t, LATERAL (SELECT x, t.id FROM b, LATERAL (SELECT nextval('s') AS x, b.id) e) d` drew for each pair of `t` and `b`. PostgreSQL joins `b` and `e` first, and draws for each row of `b`.
- **Cause:** `draw_once` stored single nodes that use no outer value, but not a join with a LATERAL item.
- **Fix:** It stores that join too, if the query has no condition on the outer row and PostgreSQL would merge it. The binder now notes those that it would not, for lack of which [3db77dba was undone](a-lateral-condition-draws-for-each-pair-of-rows.md). No format changes.
- **Test:** `regressions/a-lateral-query-draws-again-for-a-row-that-its-inner-list-ignores.sql`. Of 500 generated queries, 36 came to agree with PostgreSQL, and none ceased to.
- **Cost:** The join's rows are stored.
