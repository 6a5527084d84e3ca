-- A volatile subquery gave every outer row the same value, if it used that row only in an input that is known to be empty.
-- Cause: crates/planner/src/decorrelate/mod.rs folded that input before it asked whether the subquery is correlated.
CREATE TABLE t AS SELECT id FROM generate_series(1, 3) id;
CREATE SEQUENCE s;
SELECT (SELECT nextval('s') + count(*) FROM (SELECT FROM t i WHERE i.id = o.id LIMIT 0) q) FROM t o;
SELECT (SELECT nextval('s') WHERE NOT EXISTS (SELECT FROM t i WHERE i.id = o.id LIMIT 0)) FROM t o;
SELECT (SELECT nextval('s') + count(*) FROM (SELECT 1 WHERE false) e JOIN t i ON i.id = o.id) FROM t o;
SELECT n FROM t o, LATERAL (SELECT nextval('s') + count(*) AS n FROM (SELECT FROM t i WHERE i.id = o.id LIMIT 0) q) l;
-- The empty input still has neither effects nor errors.
SELECT (SELECT nextval('s') + count(x) FROM (SELECT nextval('s') / (i.id - o.id) AS x FROM t i LIMIT 0) q) FROM t o WHERE id > 1;
SELECT nextval('s');
