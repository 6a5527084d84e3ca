# A condition on one side of a join left what protected it

- **Seen:** By an independent review of [the fix that moves such conditions](a-condition-on-one-side-of-a-join-draws-for-each-pair.md), before any release had it.
  `JOIN u ON a.s ~ '^[0-9]+$' WHERE a.s::int > 1 AND random() < a.k` failed with 22P02. A call failed for rows that a LIMIT, a false condition without columns, or `u.id = (SELECT 2)` had spared.
  And a query in FROM that selects a SQL function drew too few values, also through [two](a-lateral-query-draws-again-for-a-row-that-its-inner-list-ignores.md) [other](a-subquery-draws-for-each-row-though-only-an-unread-column-uses-it.md) fixes.
- **Cause:** The plain conditions were copied outermost first, and those reasons to stay were not known. A function is VOLATILE by default. PostgreSQL then keeps the query whole and the output alive, but here nothing showed the function once it was inlined.
- **Fix:** The copies are made lowest first. A condition that can fail stays in those three cases. The binder notes the outputs in which it has inlined a VOLATILE function. No format changes.
- **Test:** `regressions/a-condition-on-one-side-leaves-what-protects-it.sql`.
- **Cost:** The conditions that stay draw for each pair, as before, and are [still open](a-condition-draws-for-other-rows-or-in-another-order.md).
