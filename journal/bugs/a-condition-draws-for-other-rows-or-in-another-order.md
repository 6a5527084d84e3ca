# A condition draws for other rows, or in another order (open)

- **Mended:** Most [conditions on one side of a join](a-condition-on-one-side-of-a-join-draws-for-each-pair.md), and most [that draw twice](a-condition-that-draws-twice-lets-other-rows-draw-between.md).
- **Seen:** A condition on one side still draws for each pair in a correlated query, a recursion's step, or over a function's rows or a VOLATILE SQL function's result.
  So does one that can fail, under a LIMIT or EXISTS, or beside a condition that reads a subquery and is on that side, on none, or an equality.
  And two draws are still made a batch at a time in the ON of an outer join, or if one is the operand of a CASE or the argument of a SQL function.
- **Cause:** Those conditions stay where they were written. In a correlated query, a moved one would be drawn once for all outer rows. An operand is computed by a node of its own, and a join tests its pairs in batches.
- **What depends on PostgreSQL's plan:** None of the test's statements: each has one answer under ten sets of planner settings. [Some like them](a-condition-on-one-side-of-a-join-draws-for-each-pair.md) do.
- **Tried:** Moving them regardless. Under a LIMIT they then drew for all rows of their side, and without the subquery's condition they divided by zero. Both were undone.
- **Test:** `queries/a-condition-draws-for-other-rows-or-in-another-order.sql`, an expected failure.
