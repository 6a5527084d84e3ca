-- A subquery beside a volatile call in a LATERAL select list is computed, and fails, for outer rows that a join or an IN drops.
-- 220bd883 answered the second, and some forms of the first.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE TABLE one AS SELECT 1 AS id;
CREATE SEQUENCE s;
SELECT count(x), count(y) FROM t, LATERAL (SELECT nextval('s') AS x, (SELECT u.id FROM t u WHERE u.id <= t.id) AS y) d
WHERE t.id IN (SELECT id FROM one);
SELECT count(x), count(y)
FROM t, LATERAL (SELECT CASE (random() * 2)::int WHEN 0 THEN 1 WHEN 1 THEN 2 ELSE 3 END AS x, (SELECT u.id FROM t u WHERE u.id <= t.id) AS y) d
WHERE t.id IN (SELECT id FROM one);
