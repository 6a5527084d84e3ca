# A subquery that only an unread column correlates draws otherwise (open)

- **Mended:** [A plain unread column](a-subquery-draws-for-each-row-though-only-an-unread-column-uses-it.md) of a query in FROM, in a scalar subquery or beneath a grouping.
- **Seen:** Ledgerline draws once and PostgreSQL for each row, if the unread column is a subquery that is volatile or in a WITH query, or is an aggregate of a LATERAL item. It is the other way round under LIMIT ALL, and in a LATERAL item that sorts what it has drawn.
- **Cause:** In PostgreSQL it depends on whether the unread column is dropped before the subquery is planned, and on which nodes keep their rows when they are run again. Pruning here follows that only in part.
  No setting of its planner changes that: each statement of the test has one answer under ten sets of them.
- **Tried:** Keeping every such subquery correlated made 79 generated queries agree with PostgreSQL, and 199 differ. It stays [only for LATERAL](a-lateral-query-draws-once-beside-an-unread-subquery.md).
- **Test:** `queries/a-subquery-that-only-an-unread-column-correlates-draws-otherwise.sql`, an expected failure.
