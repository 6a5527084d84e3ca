# A LATERAL condition draws for each pair of rows (open)

- **Seen:** In `t, LATERAL (SELECT FROM u WHERE nextval('s') > t.id) d`, five rows on each side draw 25 values. PostgreSQL tests such a condition on `t` alone, and draws five.
  And over five rows, `nextval('s') BETWEEN SYMMETRIC 4 AND 2` passes other rows and draws another number of values. 220bd883 has both faults.
- **Newer than 220bd883:** An independent review found two more forms. The operand of a CASE or the argument of a SQL function in such a condition now draws for each pair too,
  since [another fix](bug-a-lateral-query-draws-once-left-of-a-volatile-subquery.md). And a LATERAL list draws again for each row of a FROM item that it does not use, where PostgreSQL's join order spares that.
  220bd883 did so too if that item came between the two, but not for a nested LATERAL query.
- **Cause:** Not traced. The calls seem to stay above the whole join. BETWEEN SYMMETRIC repeats its operand, and each copy seems to be computed for all rows before the next.
- **Not done:** No fix has been tried.
- **Test:** `wrong/a-lateral-condition-draws-for-each-pair-of-rows.sql`, an expected failure.
