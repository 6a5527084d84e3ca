-- A condition that draws twice makes its first draw for many rows before its second, if one is the argument of a SQL function.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE SEQUENCE s;
CREATE FUNCTION twice(a bigint) RETURNS bigint LANGUAGE sql AS 'SELECT a + a';
SELECT count(*) FROM t WHERE twice(nextval('s')) + 2 = twice(nextval('s'));
-- So it does in the ON of an outer join.
SELECT count(u.id) FROM t LEFT JOIN t u ON u.id = t.id AND nextval('s') + 1 = nextval('s') + 0 * t.id;
-- A condition on one side of a join draws for each pair of rows beside a condition with a subquery, or in a correlated query.
SELECT setval('s', 1);
SELECT count(*) FROM t, t u WHERE t.id > (SELECT 0) AND nextval('s') > 3 + 0 * t.id;
SELECT setval('s', 1);
SELECT (SELECT count(*) FROM t, t u WHERE nextval('s') > 3 + 0 * t.id AND u.id >= o.id) FROM t o WHERE o.id = 1;
-- So it does under a limit.
SELECT setval('s', 1);
SELECT count(*) FROM (SELECT FROM t, t u WHERE nextval('s') > 3 + 0 * t.id LIMIT 100) q;
-- And if it reads the result of a SQL function.
SELECT setval('s', 1);
SELECT count(*) FROM (SELECT twice(id) AS x FROM t) q, t u WHERE nextval('s') > 3 + 0 * x;
