# A LATERAL condition draws for each pair of rows (open)

- **Mended:** Most [conditions that use only outer columns](a-condition-on-one-side-of-a-join-draws-for-each-pair.md), and [an inner list that uses none](a-lateral-query-draws-again-for-a-row-that-its-inner-list-ignores.md).
- **Seen:** Such a condition still draws for each pair if it can fail and stands beside one with a subquery, or is in a LEFT JOIN LATERAL that a WHERE makes an inner join. The inner list still draws again if the query around it has a condition on the outer row.
- **Cause:** A guard that reads a subquery is not taken along, and outer joins are simplified later. For the list, PostgreSQL's count depends on the order of its joins.
- **What depends on PostgreSQL's plan:** The inner list. On analysed tables it draws 13 times, as for each pair, and 5 times with `join_collapse_limit` and `from_collapse_limit` at 1. Its manual promises neither (section 4.2.14).
  The test's two conditions have one answer under ten sets of planner settings.
- **Tried, and undone:** 3db77dba moved every such condition onto the outer rows. An independent review found worse answers. With `random() < c.p`, where `p` is a constant of a WITH query or a view,
  one draw decided all rows: PostgreSQL puts the constant in first, so the condition stays inside. And it merges no query that has a WITH, FOR UPDATE or LIMIT ALL, so there values were repeated.
  `regressions/a-lateral-condition-that-stays-inside-draws-for-each-row.sql` holds the present fix to those cases. Moving a call away from its guard divided by zero.
- **Test:** `queries/a-lateral-condition-draws-for-each-pair-of-rows.sql`, an expected failure. [A plain join](a-condition-draws-for-other-rows-or-in-another-order.md) has like faults.
