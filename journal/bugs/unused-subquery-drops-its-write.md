# An unused subquery dropped its effects

**How it showed:** `SELECT count(*) FROM (SELECT (SELECT f())) q` made no call and refused nothing. So did `nextval`, `setval` and `set_config`.

**Cause:** The expression that reads a subquery holds only a column, so pruning saw nothing to keep.

**Fix:** The binder wraps the column of a subquery that has an effect in a *stand-in* (`expr/src/effects.rs`), which every rewrite treats as the effect itself. A branch that is never taken loses its stand-in with the rest, so the subquery goes too. The planner removes stand-ins once the readers are settled, and then drops no join that has an effect. Such a statement is exact from the start, so gates keep the subquery from running for no row. EXISTS discards only its own select list. A WITH query with an effect moves into the one subquery that reads it.

**Test:** The reproduction, `counted_calls.sql`, and the cases that are back in `plpgsql.sql` and `sequences.sql`.

**Cost:** All subqueries of such a statement are exact, which reads the outer rows twice. Run-time filters no longer pass an effect. No format changes, since a stand-in is never sent.

A WITH query that several subqueries read is [gated too](with-query-has-its-effect-though-no-row-reads-it.md). The [two earlier cures](../functions.md) kept the join, or the expression, without knowing which were written.
