-- A window reordered sorted rows for a reader that does not use its result, if another reader of a NOT MATERIALIZED query did,
-- or a branch that a test of constant texts rules out.
-- Cause: the binder stores such a query once, and crates/planner/src/written_order/unread_windows.rs folded only numbers and truth values.
CREATE TABLE t AS SELECT id, md5(id::text) AS x FROM generate_series(1, 300) id;
CREATE VIEW ranked AS SELECT id, rank() OVER (ORDER BY x) AS r FROM (SELECT * FROM t ORDER BY id DESC) newest;
WITH w AS NOT MATERIALIZED (TABLE ranked) SELECT id, (SELECT max(r) FROM w) FROM w LIMIT 3;
SELECT CASE WHEN 'a' = 'a' THEN id ELSE r END FROM ranked LIMIT 3;
-- The reverse: the binder makes a literal of a session's number, so the branch counted as ruled out. PostgreSQL keeps this window.
SELECT CASE WHEN pg_backend_pid() > 0 THEN id ELSE r END FROM ranked LIMIT 3;
SELECT CASE WHEN current_user <> '' THEN id ELSE r END FROM ranked LIMIT 3;
SELECT CASE current_user WHEN '' THEN r ELSE id END FROM ranked LIMIT 3;
-- One operand can decide, whatever the others are.
SELECT CASE WHEN 1 = 1 OR pg_backend_pid() > 0 THEN id ELSE r END FROM ranked LIMIT 3;
-- Each reader has the order that it would have alone.
WITH w AS NOT MATERIALIZED (TABLE ranked) SELECT (SELECT id FROM w LIMIT 1), (SELECT id FROM w WHERE r > 0 LIMIT 1), (SELECT sum(a.id * b.r) FROM w a JOIN w b USING (id));
-- PostgreSQL stores a query that calls a function which is declared VOLATILE, whatever its body is. All readers get the window's order.
CREATE FUNCTION twice(i int) RETURNS int LANGUAGE sql AS 'SELECT 2 * i';
WITH w AS NOT MATERIALIZED (SELECT *, twice(id) FROM ranked) SELECT id, (SELECT max(r) FROM w) FROM w LIMIT 3;
