# A subquery reads `currval` before the `nextval` to its left (partly open)

- **Seen:** By an independent review, and 220bd883 has it too. `SELECT nextval('s'), (SELECT currval('s') FROM one)` gave 2 and 1, where PostgreSQL gives 2 and 2. `currval` to the left of a subquery that draws comes too late.
- **Cause:** The subquery is a join. The binder put the `nextval` into the join's left side, but a speculative plan does not wait for that side. It leaves `currval`, and the operands within one output, above the join.
- **Fix:** Such a statement is planned exactly, so the subquery waits for the stored left side (`may_speculate`).
- **Test:** `scripts/currval_beside_nextval.sql`.
- **Cost:** A statement that moves any sequence, and reads any in a subquery, has no speculative plan.
- **Failed:** Making the subquery of an IN wait too. That broke `nextval('s') IN (SELECT currval('s') FROM one)`, where PostgreSQL computes the subquery first. So an IN that looks for anything but a constant is as it was.
- **Undone:** Having `keep_order_of_calls` also compute `currval` beforehand, and the earlier operands of calls, comparisons and casts. An independent review found three right answers that it broke.
  `LATERAL (SELECT nextval('s') + (SELECT random()) + t.id)` gave [all rows one value](a-lateral-query-draws-once-left-of-a-volatile-subquery.md). And such a sum drew though a NULL operand, or a limit over a UNION ALL, spares it.
- **Later:** [A LIMIT, a WITH query, a `currval` to the left, and the plainest forms within one expression](a-subquery-reads-currval-out-of-turn-in-a-list-of-one-row.md) are mended.
  So is [most of the rest of one expression](a-subquery-reads-currval-out-of-turn-within-one-expression.md), in the statement's own list.
- **Still open:** Within one expression of an inner query, or of one of several rows of VALUES, or beside an IN or a NULL operand: a subquery that draws, or that uses `currval` with its own rows or is not the last there. A call cannot simply be made beforehand if a limit or a branch may spare it.
  The subquery of an IN waits, wrongly, if another subquery uses the sequence. A WITH query still comes first beside such an IN or a UNION, or if it has two readers. A statement with a set operation has none of the later mends. And the later mends count `setval` as a move only in the statement's own list.
  PostgreSQL's manual leaves the order within one expression open (section 4.2.14), though it goes from left to right under any plan.
  A refusal would also hit queries that are answered rightly, as when the subquery finds no row. `queries/a-subquery-reads-currval-before-the-nextval-to-its-left.sql` is an expected failure.
