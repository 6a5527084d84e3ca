-- A subquery in a volatile LATERAL select list fails for a row that nothing drops. For one that a later join drops, it may.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE TABLE one AS SELECT 1 AS id;
ANALYZE;
CREATE SEQUENCE s;
UPDATE one SET id = 1 FROM t, LATERAL (SELECT random() + (SELECT 1 / (t.id - 3)) AS x) d WHERE one.id = t.id AND x < 2;
SELECT count(x) FROM t CROSS JOIN LATERAL (SELECT random() + (SELECT 1 / (t.id - 3)) AS x) d LEFT JOIN one USING (id);
SELECT count(x) FROM t, LATERAL (SELECT random() + (SELECT 1 / (t.id - 1)) AS x) d WHERE t.id IN (SELECT id FROM one);
