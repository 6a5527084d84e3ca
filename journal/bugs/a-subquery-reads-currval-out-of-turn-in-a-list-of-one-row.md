# A subquery read `currval` out of turn in a list of one row

- **Seen:** [The first mend](a-subquery-reads-currval-before-the-nextval-to-its-left.md) left a query with a LIMIT, both calls in one expression, `currval` in a WITH query, and `currval` to the left of a subquery that draws.
- **Cause:** A subquery is a join beneath its select list. Under a limit it was even beneath that, and a WITH query was stored before anything else ran.
- **Fix:** Without ORDER BY, the subquery now goes above the limit with the calls. A WITH query moves into the one scalar subquery that reads it. An output that reads `currval` is computed beforehand if a later one draws beforehand.
  Within one expression the `nextval` stays where it is, since moving it was what failed before. Instead the `currval` is taken out of a subquery that selects only that, which then just says whether it has a row.
- **Test:** `regressions/a-subquery-reads-currval-out-of-turn-in-a-list-of-one-row.sql`.
- **Cost:** A subquery that draws has its left side stored if that reads a sequence. Only statements with both kinds of call have other plans.
- **Failed:** Generated siblings broke the first version in four ways, so these are left as they were. PostgreSQL computes the subquery of an IN first, and a bare subquery before a sort. A correlated list that reads `currval` itself can be refused. And moving a WITH query, or storing a left side, made a union draw for a branch that its limit never read.
  A sum that was right only because two wrong orders cancelled can now be wrong, if a `nextval` stands to the left of its subqueries.
- **Review:** An independent review found that an output which is computed beforehand was a plain column to an outer query. A WHERE on it skipped the draws to its right, and if nothing read it, a later subquery drew first. It now has a stand-in, as a subquery that draws does.
  Of 3,000 generated lists, 153 are then mended and 4 have gone from right to wrong. Two of those have an IN whose subquery draws, which is in the expected failure. Two return no row and draw less, beneath an outer WHERE or a join to an empty table. Of 432 plain lists, 95 are mended and none broke.
  [A WHERE on such an output](draws-of-a-list-skip-the-rows-that-a-test-of-its-subquery-drops.md) has since been mended. The join depends on PostgreSQL's plan:
  `(SELECT currval('s'), (SELECT nextval('s')) AS n) q JOIN empty ON id = n` draws once there, and not at all with `enable_nestloop` off.
