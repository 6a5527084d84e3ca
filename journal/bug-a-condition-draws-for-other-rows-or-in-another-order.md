# A condition draws for other rows, or in another order (open)

- **Seen:** Over five rows, `nextval('s') BETWEEN SYMMETRIC 4 AND 2` passes other rows than in PostgreSQL, and `nextval('s') + 1 = nextval('s')` passes none.
  And in `FROM t, u WHERE nextval('s') > t.id`, the call is made for each pair of rows. PostgreSQL makes it for each row of `t`.
- **Cause:** An expression is evaluated for a batch at a time, so its first call draws for all rows before its second does. And a volatile condition stays where it was written.
- **Tried:** `Evaluator::select` tested a condition with two draws one row at a time. That agreed with PostgreSQL on rows at one site, but not on a distributed table,
  where other segments draw between a row's two calls: 10 to 14 of 600 rows passed, and not all. It also took 0.4 ms for each draw, 8 s for 10,000 rows. It was undone. The rows would have to be gathered as well.
  Moving a condition to one side was tried for [a LATERAL query](bug-a-lateral-condition-draws-for-each-pair-of-rows.md), and undone. It has not been tried for a plain join, or for a condition that reads a subquery.
- **Test:** `wrong/a-condition-draws-for-other-rows-or-in-another-order.sql`, an expected failure.
