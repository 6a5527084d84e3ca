-- A `nextval` beside a window draws nothing for the rows that a condition drops which is carried across a join or out of an IN subquery.
-- Cause: crates/planner/src/calls_beside_windows.rs never sees a condition that crates/planner/src/rewrite/pushdown.rs derives later.
CREATE TABLE t AS SELECT id, id % 3 AS k FROM generate_series(1, 60) id;
CREATE SEQUENCE s;
CREATE VIEW parted AS SELECT id, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t;
SELECT * FROM parted WHERE id IN (SELECT id FROM t WHERE id = 10);
-- A range is carried past a `nextval` even without a window. PostgreSQL carries only equalities.
SELECT setval('s', 1, false);
SELECT * FROM (SELECT id, nextval('s') AS n FROM t ORDER BY id) q JOIN t USING (id) WHERE t.id > 58;
-- Past a bound on a rank, PostgreSQL also draws for the rows that `lead` has read ahead.
SELECT setval('s', 1, false);
SELECT * FROM (SELECT nextval('s'), rank() OVER w AS r, lead(id, 5) OVER w FROM t WINDOW w AS (PARTITION BY k ORDER BY id)) q WHERE r = 1;
-- Nor does it draw for those that a WHERE drops above a correlated query in LATERAL. The outer rows also take turns to draw.
SELECT setval('s', 1, false);
SELECT t.id, n FROM t, LATERAL (SELECT * FROM (SELECT id, nextval('s') AS n, rank() OVER (ORDER BY id) FROM t z WHERE z.k = t.k) q WHERE id < 7) l WHERE t.id < 3;
-- Nor for those that a WHERE drops by a subquery that draws, if the list is sorted.
CREATE SEQUENCE other;
SELECT setval('s', 1, false);
SELECT * FROM (SELECT nextval('s') AS n, (SELECT nextval('other') + 0 * t.id) AS b FROM t ORDER BY id) q WHERE b > 58;
