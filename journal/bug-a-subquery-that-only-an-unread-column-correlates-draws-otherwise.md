# A subquery that only an unread column correlates draws otherwise (open)

- **Seen:** By an independent review. `(SELECT r FROM (SELECT nextval('s') AS r, t.id AS a) d)` draws for each row of `t`, and PostgreSQL once. If `a` is a subquery, Ledgerline draws once, and PostgreSQL once or for each row.
- **Cause:** In PostgreSQL it depends on whether the unread column is dropped before the subquery is planned, and on which nodes keep their rows when they are run again. Pruning here follows neither.
- **Tried:** Keeping every such subquery correlated made 79 generated queries agree with PostgreSQL, and 199 differ. It stays [only for LATERAL](bug-a-lateral-query-draws-once-beside-an-unread-subquery.md), where it makes the test's second query differ.
- **Test:** `wrong/a-subquery-that-only-an-unread-column-correlates-draws-otherwise.sql`, an expected failure.
