-- A `nextval` beside a window draws nothing for the rows that a bound on the rank drops, or a condition that comes out of an IN subquery.
-- Cause: crates/planner/src/calls_beside_windows.rs tests a bound first, where PostgreSQL also computes the first row past it in each
-- partition. It never sees a condition that crates/planner/src/rewrite/pushdown.rs derives later.
CREATE TABLE t AS SELECT id, id % 3 AS k FROM generate_series(1, 60) id;
CREATE SEQUENCE s;
CREATE VIEW parted AS SELECT id, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t;
SELECT * FROM parted WHERE r = 1 ORDER BY id;
SELECT setval('s', 1, false);
SELECT * FROM parted WHERE id IN (SELECT id FROM t WHERE id = 10);
-- Nor does it for those that a WHERE drops above a correlated query in LATERAL. The outer rows also take turns to draw.
SELECT setval('s', 1, false);
SELECT t.id, n FROM t, LATERAL (SELECT * FROM (SELECT id, nextval('s') AS n, rank() OVER (ORDER BY id) FROM t z WHERE z.k = t.k) q WHERE id < 7) l WHERE t.id < 3;
