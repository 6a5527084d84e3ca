-- A subquery in one expression with a call of a LATERAL select list is computed, and fails, for outer rows that a later join drops,
-- if that join's other side has a LIMIT, it is written as an outer join, or the subquery itself draws from a sequence.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE TABLE one AS SELECT 1 AS id;
CREATE SEQUENCE s;
ANALYZE;
SELECT count(x) FROM t, LATERAL (SELECT random() + (SELECT u.id FROM t u WHERE u.id <= t.id) AS x) d
WHERE t.id IN (SELECT id FROM one LIMIT 1);
SELECT count(x) FROM t CROSS JOIN LATERAL (SELECT random() + (SELECT u.id FROM t u WHERE u.id <= t.id) AS x) d
LEFT JOIN one USING (id) WHERE one.id > 0;
SELECT count(x) FROM t, LATERAL (SELECT (SELECT u.id + nextval('s') FROM t u WHERE u.id <= t.id) AS x) d
WHERE t.id IN (SELECT id FROM one);
SELECT count(x) FROM t CROSS JOIN LATERAL (SELECT random() + (SELECT u.id FROM t u WHERE u.id <= t.id) AS x) d RIGHT JOIN (SELECT 1 AS id FROM t) o USING (id);
