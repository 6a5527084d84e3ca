# A condition on one side of a join drew for each pair of rows

- **Seen:** `t JOIN u USING (id) WHERE random() < t.p` kept some of a row's partners and dropped others. PostgreSQL draws once for each row of `t`. So it was for such a condition inside a LATERAL query over `u`.
- **Cause:** A volatile condition stayed where it was written, above the join.
- **Fix:** `volatile_conditions.rs` takes a conjunct that reads one FROM item to that item, with its operands, its subqueries and the plain conditions there. It first puts in the constants of WITH queries and views.
  The binder notes the columns around a query that has a WITH, FOR UPDATE or LIMIT ALL, which PostgreSQL does not merge. A scan now tests the conditions that come before a volatile one, so it is still pruned. No format changes.
- **What failed:** [An earlier attempt](a-lateral-condition-draws-for-each-pair-of-rows.md) knew neither of those. This one at first moved calls under a LIMIT, which then drew for all rows, and away from a guard that reads a subquery.
  Those stay, and are [still open](a-condition-draws-for-other-rows-or-in-another-order.md).
- **Test:** `regressions/a-condition-on-one-side-of-a-join-draws-for-each-pair.sql`.
- **Cost:** As in PostgreSQL, the call is made, and can fail, for rows that the join drops. With `nextval`, 2,000,000 rows of which 1% have a partner took 0.33 s in a debug build, and 0.05 s before in a release build.
  PostgreSQL's own count depends on its plan: it may skip a scan if the other side is empty, or repeat it in a nested loop. Of 2,000 generated joins, about 560 came to agree with it. About ten now leave the sequence elsewhere, for those reasons, with the same rows.
  For the same reasons, a call that fails for one row now fails some queries, mostly with an empty join, where the plan of PostgreSQL happens to skip that row: 8 of 900 that were generated to fail.
  PostgreSQL disagrees with itself there, and its manual promises neither answer (section 4.2.14), so these have no expected failure. With 5 rows in `t`, 30 in `w` and none in `e`:
  `t JOIN e USING (id) WHERE nextval('s') > 1 / (t.id - 3)` fails with 22012, and gives no row and no error with `enable_nestloop` off.
  `t, w WHERE nextval('s') > 3 + 0 * w.id` draws 30 times and has 135 rows, but draws 150 times and has 147 rows with `enable_material` off.
  A PL/pgSQL function that draws is interpreted for each row of its table: over 8 s for 2,000,000 in a debug build, where a join that keeps ten took 0.01 s.
- **What it broke:** [Guards and VOLATILE functions](a-condition-on-one-side-leaves-what-protects-it.md), and [functions that only compute](a-condition-calls-a-function-for-rows-that-a-join-drops.md).
