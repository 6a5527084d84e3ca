-- A subquery in a volatile LATERAL select list was computed, and failed, for outer rows that a join or an IN drops,
-- if it was in one expression with the call, or the item was the right side of a left join.
-- Cause: the joins were made in their written order. See crates/planner/src/joins_before_laterals.rs.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE TABLE one AS SELECT 1 AS id;
ANALYZE;
SELECT count(x) FROM t, LATERAL (SELECT random() + (SELECT u.id FROM t u WHERE u.id <= t.id) AS x) d
WHERE t.id IN (SELECT id FROM one);
SELECT count(x), count(y) FROM t LEFT JOIN LATERAL (SELECT random() AS x, (SELECT u.id FROM t u WHERE u.id <= t.id) AS y) d ON true
WHERE t.id IN (SELECT id FROM one);
-- So it is under the item's ORDER BY and LIMIT.
CREATE SEQUENCE s;
SELECT * FROM t, LATERAL (SELECT nextval('s'), (SELECT 1 / (t.id - 3)) FROM one ORDER BY 1 LIMIT 1) d WHERE t.id IN (SELECT id FROM one);
SELECT * FROM t CROSS JOIN LATERAL (SELECT CASE (random() * 0)::int WHEN 0 THEN 1 END AS r, (SELECT 1 / (t.id - 3)) AS a FROM one ORDER BY id LIMIT 1) d
JOIN one USING (id);
SELECT count(x) FROM t, LATERAL (SELECT random() + (SELECT 1 / (t.id - 3)) AS x) d, one WHERE one.id = t.id;
UPDATE one SET id = 1 FROM t, LATERAL (SELECT random() + (SELECT 1 / (t.id - 3)) AS x) d WHERE one.id = t.id AND x < 2;
-- A row that nothing drops still fails.
SELECT count(x) FROM t CROSS JOIN LATERAL (SELECT random() + (SELECT 1 / (t.id - 3)) AS x) d LEFT JOIN one USING (id);
SELECT count(x) FROM t, LATERAL (SELECT random() + (SELECT 1 / (t.id - 1)) AS x) d WHERE t.id IN (SELECT id FROM one);
