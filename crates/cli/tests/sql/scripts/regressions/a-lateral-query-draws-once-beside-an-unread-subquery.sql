-- A volatile LATERAL list drew once for all outer rows, if its only outer column was in a subquery that nothing read.
-- Cause: crates/planner/src/rewrite/prune.rs dropped that subquery's join, and the outer column with it.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE TABLE one AS SELECT 1 AS id;
CREATE SEQUENCE s;
CREATE FUNCTION f(a float8) RETURNS float8 LANGUAGE sql AS 'SELECT a + a';
SELECT count(DISTINCT r) FROM t, LATERAL (SELECT f(random()) AS r, (SELECT t.id) AS a FROM one) d;
SELECT count(DISTINCT r) FROM t, LATERAL (SELECT random() AS r, (SELECT t.id) AS a FROM one ORDER BY id LIMIT 1) d;
SELECT count(DISTINCT r) FROM t, LATERAL (SELECT f(nextval('s')) AS r, EXISTS (SELECT FROM t u WHERE u.id > t.id) AS a FROM one LIMIT 1) d;
SELECT nextval('s');
-- The subquery itself is still not computed.
SELECT count(DISTINCT r) FROM t, LATERAL (SELECT f(random()) AS r, (SELECT u.id FROM t u WHERE u.id >= t.id) AS a FROM one) d;
-- An unread subquery correlates a scalar one too, and so does a join that is dropped.
-- expect: true
SELECT 5 = (SELECT count(DISTINCT (SELECT r FROM (SELECT nextval('s') AS r, (SELECT t.id) AS a) d)) FROM t);
SELECT count(DISTINCT (SELECT max(nextval('s')) FROM one LEFT JOIN (SELECT DISTINCT id FROM t u) y ON y.id = t.id)) FROM t;
-- expect: true
SELECT 5 = (SELECT count(DISTINCT (SELECT max(r) FROM one, LATERAL (SELECT nextval('s') AS r, (SELECT t.id) AS a) d)) FROM t);
