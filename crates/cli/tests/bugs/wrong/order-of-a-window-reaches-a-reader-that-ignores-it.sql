-- A window reorders sorted rows for a reader that does not use its result, if another reader of a NOT MATERIALIZED query does,
-- or a branch that a test of constant texts rules out.
-- Cause: the binder stores such a query once, and crates/planner/src/written_order/unread_windows.rs folds only numbers and truth values.
CREATE TABLE t AS SELECT id, md5(id::text) AS x FROM generate_series(1, 300) id;
CREATE VIEW ranked AS SELECT id, rank() OVER (ORDER BY x) AS r FROM (SELECT * FROM t ORDER BY id DESC) newest;
WITH w AS NOT MATERIALIZED (TABLE ranked) SELECT id, (SELECT max(r) FROM w) FROM w LIMIT 3;
SELECT CASE WHEN 'a' = 'a' THEN id ELSE r END FROM ranked LIMIT 3;
-- The reverse: the binder makes a literal of a session's number, so the branch counts as ruled out. PostgreSQL keeps this window.
SELECT CASE WHEN pg_backend_pid() > 0 THEN id ELSE r END FROM ranked LIMIT 3;
