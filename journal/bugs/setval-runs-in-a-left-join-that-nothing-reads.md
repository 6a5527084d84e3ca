# `setval` ran in a left join that nothing reads

**How it showed:** `setval` in a grouping that is left-joined on its key, and never read, moved its sequence. PostgreSQL drops the join.

**Cause:** Such a join was dropped only if it did no more than draw values, and only if nothing but projections lay above the grouping.

**Fix:** It is dropped whatever it calls, also with HAVING, ORDER BY, LIMIT, windows, subqueries or DISTINCT ON (`is_distinct_by_clause` in `rewrite/prune.rs`).

**Test:** The reproduction, and `calls_in_turn.sql`.

**Cost:** None.

A plan does not show where one query ends. So a volatile select list over another subquery that groups is dropped too, though PostgreSQL does not look that deep.
