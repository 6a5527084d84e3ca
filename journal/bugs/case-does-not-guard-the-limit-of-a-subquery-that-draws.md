# CASE did not guard a subquery in an output that waits for ORDER BY

**How it showed:** `CASE WHEN id > 100 THEN (SELECT n FROM (draws) d LIMIT (SELECT two rows)) ELSE 0 END ... ORDER BY id` failed with 21000, though no row took the branch.
The limit had nothing to do with it. Any subquery in such an output lost its guard, so it also drew needlessly, and `CASE ... THEN (subquery) ELSE nextval(...) END` could fail.

**Cause:** An output with a call is computed after the sort, but its subqueries were joined in before it. The columns that the CASE tests were renamed on the way, so the guard could not use them.

**Fix:** Such an output takes its subqueries along. If all its calls are inside subqueries and there is no LIMIT, it does not wait at all, as in PostgreSQL.

An independent review found that the rows of a series under `LIMIT (subquery)` then drew in the join's order. A computed limit now keeps the order of a series or VALUES list.
A recursion without ORDER BY has no order to keep, and its rows may draw in any.

**Test:** The reproduction, and `calls_in_guarded_outputs.sql`.

**Tried first:** Keeping the columns' ids. IN, EXISTS and a computed limit still lost their guards.

**Cost:** The rows are sorted again after the join. Under a LIMIT a subquery that draws always waits for the sort, where PostgreSQL goes by its estimated cost.
