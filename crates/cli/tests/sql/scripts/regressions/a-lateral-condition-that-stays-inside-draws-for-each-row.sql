-- Conditions and lists that PostgreSQL does not take out of a LATERAL query draw for each of its rows.
-- Cause: a fix, since undone, moved them. See journal/bugs/a-lateral-condition-draws-for-each-pair-of-rows.md.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE TABLE big AS SELECT id FROM generate_series(1, 200) id;
CREATE SEQUENCE s;
WITH c AS (SELECT 0.5 AS p) SELECT count(*) BETWEEN 1 AND 199 FROM c, LATERAL (SELECT FROM big WHERE random() < c.p) d;
SELECT count(*) FROM (SELECT 3 AS p) c, LATERAL (SELECT FROM t WHERE nextval('s') > c.p) d;
SELECT setval('s', 1);
SELECT count(DISTINCT q) FROM t, LATERAL (SELECT q, t.id FROM t u, LATERAL (SELECT nextval('s') AS q, u.id AS i) z LIMIT ALL) d;
