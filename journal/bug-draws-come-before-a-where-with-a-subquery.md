# Draws come before a WHERE with a subquery (open)

**Shows.** `(SELECT id, nextval('s') FROM t ORDER BY id) q WHERE id = (SELECT max(id) FROM t)` gives the row 6 for PostgreSQL's 1. With a constant in place of the subquery it is right.

**Cause.** Probably that the subquery is a join by then, and its filter does not sink beneath the calls.

**Still open.** The subquery's join would have to sink with the filter. `rewrite/pushdown.rs` moves only predicates, and none that reads a subquery's result passes its join.
A fix must first move an uncorrelated subquery's join beneath the projection that draws, and keep its guard. None has been tried.

**Test.** `wrong/draws-come-before-a-where-with-a-subquery.sql`, an expected failure.
