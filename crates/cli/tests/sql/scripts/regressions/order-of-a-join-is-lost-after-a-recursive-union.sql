-- The second side of a join loses its written order, if the first is a recursive UNION whose step has no WHERE.
-- One row of the recursion is left, so each of PostgreSQL's plans keeps that order. The planner takes the recursion for endless.
CREATE TABLE t AS SELECT id FROM generate_series(1, 100) id;
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT (n + 1) % 50 FROM r)
SELECT id FROM r, (SELECT id FROM t ORDER BY id DESC) q WHERE n = 1 LIMIT 3;
