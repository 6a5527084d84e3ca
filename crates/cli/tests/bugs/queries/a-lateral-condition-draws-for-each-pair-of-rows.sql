-- A condition of a LATERAL query that uses only outer columns still draws for each pair of rows in these forms.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id DISTRIBUTED BY (id);
CREATE SEQUENCE s;
-- It can fail, and a condition with a subquery may protect it.
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE t.id <> (SELECT 3) AND nextval('s') > 0 / (t.id - 3)) d;
SELECT nextval('s');
-- The WHERE makes an inner join of the left join.
SELECT setval('s', 1);
SELECT count(*) FROM t LEFT JOIN LATERAL (SELECT u.id FROM t u WHERE nextval('s') > 2 + 0 * t.id) d ON true WHERE d.id > 0;
-- The inner list uses no column of `t`, but the query around it has a condition on one.
SELECT count(DISTINCT x) FROM t, LATERAL (SELECT x FROM t b, LATERAL (SELECT nextval('s') AS x, b.id AS z) e WHERE b.id % 2 = t.id % 2) d;
