-- A subquery fails in a branch of CASE that no row takes, if the condition calls a PL/pgSQL function that is VOLATILE, as it is by default.
-- Cause: crates/planner/src/decorrelate/guard.rs does not repeat a volatile condition as the subquery's guard.
CREATE TABLE t AS SELECT id, id % 2 AS k FROM generate_series(1, 6) id;
CREATE FUNCTION same(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN n; END';
SELECT CASE WHEN same(k) = 5 THEN (SELECT u.id FROM t u WHERE u.k = t.k) END FROM t;
