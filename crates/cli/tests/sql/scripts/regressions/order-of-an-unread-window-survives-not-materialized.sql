-- A window whose result is never used still reordered sorted rows, in a NOT MATERIALIZED query with two readers, or if only a branch
-- that constants rule out reads it.
-- Cause: the binder stores such a query, and crates/planner/src/written_order/unread_windows.rs counted all its columns, and every branch, as read.
CREATE TABLE t AS SELECT id, md5(id::text) AS x FROM generate_series(1, 300) id;
CREATE VIEW ranked AS SELECT id, rank() OVER (ORDER BY x) AS r FROM (SELECT * FROM t ORDER BY id DESC) newest;
WITH w AS NOT MATERIALIZED (TABLE ranked) SELECT id, (SELECT count(*) FROM w) FROM w LIMIT 3;
SELECT id FROM ranked WHERE CASE WHEN true THEN id > 0 ELSE r > 1 END LIMIT 3;
