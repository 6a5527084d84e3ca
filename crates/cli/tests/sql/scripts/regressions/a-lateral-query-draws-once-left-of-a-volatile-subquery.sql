-- A LATERAL query gave every outer row the same `nextval`, if the binder made the call ahead of the rest of its select list.
-- Cause: `draw_once` in crates/planner/src/decorrelate/volatile.rs took that call for an uncorrelated item of FROM.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE SEQUENCE s;
CREATE FUNCTION twice(a bigint) RETURNS bigint LANGUAGE sql AS 'SELECT a + a';
SELECT count(DISTINCT x), count(y), count(z) FROM t, LATERAL (SELECT nextval('s') AS x, (SELECT random()) AS y, t.id AS z) d;
SELECT count(DISTINCT x), count(DISTINCT y) FROM t, LATERAL (SELECT nextval('s') AS x, (SELECT random() + t.id) AS y) d;
SELECT count(DISTINCT x), count(z) FROM t, LATERAL (SELECT twice(nextval('s')) AS x, t.id AS z FROM t u) d;
SELECT count(DISTINCT x), count(z) FROM t, LATERAL (SELECT twice((random() * 1e15)::bigint) AS x, t.id AS z) d;
SELECT setval('s', 1);
SELECT count(x) FROM t, LATERAL (SELECT CASE nextval('s') WHEN 2 THEN 1 WHEN 3 THEN t.id END AS x) d;
SELECT setval('s', 1);
SELECT count(*) FILTER (WHERE x), count(z) FROM t, LATERAL (SELECT nextval('s') IN (SELECT id FROM t u) AS x, t.id AS z) d;
SELECT setval('s', 1);
SELECT count(x) FROM t, LATERAL (SELECT t.id AS x WHERE CASE nextval('s') WHEN 2 THEN t.id > 0 WHEN 3 THEN true END) d;
-- The subquery with `nextval` has this one planned exactly.
SELECT count(DISTINCT x), count(y), (SELECT nextval('s') > 0)
FROM t, LATERAL (SELECT twice(nextval('s')) AS x, (SELECT u.id FROM t u WHERE u.id = t.id) AS y) d;
-- The subquery, which has the only outer column, waits for the limit.
SELECT count(DISTINCT x), count(y)
FROM t, LATERAL (SELECT twice(nextval('s')) AS x, (SELECT u.id FROM t u WHERE u.id = t.id) AS y FROM t b ORDER BY 1 LIMIT 2) d;
SELECT nextval('s');
