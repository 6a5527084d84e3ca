-- A window reorders sorted rows for a reader that does not use its result, if another reader of a NOT MATERIALIZED query with a LIMIT does,
-- or a branch that a test of constant texts rules out, in a statement that also uses a value of its session.
-- Cause: crates/planner/src/written_order/unread_windows.rs copies only a query whose rows cannot vary, and cannot tell a session's text from a written one.
CREATE TABLE t AS SELECT id, md5(id::text) AS x FROM generate_series(1, 300) id;
CREATE VIEW ranked AS SELECT id, rank() OVER (ORDER BY x) AS r FROM (SELECT * FROM t ORDER BY id DESC) newest;
WITH w AS NOT MATERIALIZED (TABLE ranked LIMIT 9) SELECT id, (SELECT max(r) FROM w) FROM w LIMIT 3;
SELECT CASE WHEN 'a' = 'a' THEN id ELSE r END, current_user <> '' FROM ranked LIMIT 3;
-- The reverse: a session's number that is no part of a written test counts as a constant. PostgreSQL keeps this window.
SELECT CASE pg_backend_pid() WHEN 0 THEN r ELSE id END FROM ranked LIMIT 3;
