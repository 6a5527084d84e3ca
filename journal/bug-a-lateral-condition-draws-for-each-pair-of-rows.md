# A LATERAL condition draws for each pair of rows (open)

- **Seen:** In `t, LATERAL (SELECT FROM u WHERE nextval('s') > t.id) d`, five rows on each side draw 25 values. PostgreSQL tests such a condition on `t` alone, and draws five. 220bd883 has this fault.
- **Newer than 220bd883:** The operand of a CASE or the argument of a SQL function in such a condition now draws for each pair too, since [another fix](bug-a-lateral-query-draws-once-left-of-a-volatile-subquery.md).
  And a LATERAL list inside another LATERAL query draws again for each outer row, though it uses none of that row's columns. That fix stays, since one value for all rows was worse.
- **Cause:** A volatile condition stays where it was written, which is above the join once the query is flattened. And `draw_once` stores single nodes that use no outer value, but not a join with a LATERAL item.
- **Tried, and undone:** 3db77dba moved such a condition onto the outer rows, and stored that join. The test passed, but an independent review found worse answers. With `random() < c.p`, where `p` is a constant of a WITH query or a view,
  one draw decided all rows: PostgreSQL puts the constant in first, so the condition stays inside. And it merges no query that has a WITH, FOR UPDATE or LIMIT ALL, which the bound plan does not show, so there values were repeated.
  Another attempt must know both. `wrong/a-lateral-condition-that-stays-inside-draws-for-each-row.sql` holds it to those cases.
- **Test:** `wrong/a-lateral-condition-draws-for-each-pair-of-rows.sql`, an expected failure. [A plain join](bug-a-condition-draws-for-other-rows-or-in-another-order.md) has the same fault.
