-- A window whose result is never used still reorders sorted rows, if the column passes a UNION ALL, a function or a WITH query that
-- PostgreSQL would merge into their reader, or if only an unused subquery reads it.
-- Cause: crates/planner/src/written_order/unread_windows.rs takes each of those for a reader.
CREATE TABLE t AS SELECT id, md5(id::text) AS x FROM generate_series(1, 300) id;
CREATE VIEW ranked AS SELECT id, rank() OVER (ORDER BY x) AS r FROM (SELECT * FROM t ORDER BY id DESC) newest;
CREATE FUNCTION inlined() RETURNS TABLE (id int, r bigint) LANGUAGE sql STABLE AS 'SELECT id, r FROM ranked';
SELECT id FROM (TABLE ranked UNION ALL TABLE ranked) u LIMIT 3;
SELECT id FROM inlined() LIMIT 3;
WITH w AS NOT MATERIALIZED (TABLE ranked) SELECT id, (SELECT count(*) FROM w) FROM w LIMIT 3;
SELECT id FROM (SELECT id, (SELECT max(id) FROM t WHERE id < r) FROM ranked) q LIMIT 3;
