# A LATERAL condition drew for each pair of rows

- **Seen:** In `t, LATERAL (SELECT FROM u WHERE nextval('s') > t.id) d`, five rows on each side drew 25 values. PostgreSQL tests such a condition on `t` alone, and draws five.
  Since [another fix](bug-a-lateral-query-draws-once-left-of-a-volatile-subquery.md), so it was with the operand of a CASE or the argument of a SQL function, as an independent review found.
  And a LATERAL list inside another LATERAL query drew again for each outer row, though it used none of that row's columns.
- **Cause:** A volatile condition stays where it was written, which is above the join once the query is flattened. And `draw_once` stored single nodes that use no outer value, but not a join with a LATERAL item.
- **Fix:** `planner/src/conditions_of_outer_rows.rs` moves such a condition, with its operands and the other conditions on the same rows, onto the item of FROM whose columns it uses. It does so only in a query that PostgreSQL merges,
  and not beside a condition that uses neither side's rows, since that one may protect the call.
  `draw_once` stores the inner join, unless a condition ties it to the outer row. Only plans with a volatile call in a LATERAL query change. No format changes.
- **Test:** `wrong/a-lateral-condition-draws-for-each-pair-of-rows.sql`.
- **Cost:** As in PostgreSQL, the condition is tested, and can fail, also for an outer row that has no partner. The inner join's rows are stored.
- **Still open:** [BETWEEN, a plain join, and a condition that has a subquery](bug-a-condition-draws-for-other-rows-or-in-another-order.md).
