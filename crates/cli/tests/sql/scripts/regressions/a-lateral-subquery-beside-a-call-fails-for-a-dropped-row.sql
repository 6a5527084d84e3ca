-- A subquery beside a volatile call in a LATERAL select list failed for outer rows that a join drops.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE TABLE one AS SELECT 1 AS id;
CREATE SEQUENCE s;
SELECT count(x), count(y)
FROM t, LATERAL (SELECT CASE (random() * 2)::int WHEN 0 THEN 1 WHEN 1 THEN 2 ELSE 3 END AS x, (SELECT u.id FROM t u WHERE u.id <= t.id) AS y) d
WHERE t.id IN (SELECT id FROM one);
ANALYZE;
SELECT count(x), count(y) FROM t, LATERAL (SELECT (SELECT u.id FROM t u WHERE u.id <= t.id) AS y, random() AS x) d, one
WHERE one.id = t.id;
-- The subquery has the list's only outer column, and the call is still made for each outer row.
SELECT count(DISTINCT x), count(y)
FROM t, LATERAL (SELECT nextval('s') AS x, (SELECT 1 / (u.id - 3) FROM t u WHERE u.id = t.id) AS y) d
WHERE t.id IN (SELECT id FROM t WHERE id <> 3);
