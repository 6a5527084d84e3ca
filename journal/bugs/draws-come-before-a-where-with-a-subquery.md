# Draws came before a WHERE with a subquery

**How it showed:** `(SELECT id, nextval('s') FROM t ORDER BY id) q WHERE id = (SELECT max(id) FROM t)` gave the row 6 for PostgreSQL's 1. So did an uncorrelated EXISTS, and `= ANY` over a subquery's array.

**Cause:** To PostgreSQL such a subquery is a constant, and its condition sinks beneath the calls. Here it is a join, which the condition could not pass.

**Fix:** `conditions_before_calls.rs` carries the condition down to the calls with its subquery, and with the conditions that protect it. It goes wherever a constant's would: through joins, their equalities, unions, and the keys of groupings and windows.
A subquery that might give two results is stored if two copies of it would be read.

**Test:** The reproduction, and `calls_after_conditions.sql`.

**Tried first:** On paper, moving only the join. The subquery then lost the guard of the conditions before it.

**Cost:** Only a statement with effects pays. Its subquery may be computed once for each branch of a union. A stored one has no guard,
and an independent review had it fail in a branch that no row takes. So one that could fail is not stored, and its condition [stays above the calls](calls-are-made-beyond-a-limit-over-joined-rows.md).
