-- A condition of a LATERAL query that uses only outer columns draws for each pair of rows. PostgreSQL draws for each outer row.
-- Cause: the call stays where it was written.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id DISTRIBUTED BY (id);
CREATE SEQUENCE s;
CREATE FUNCTION twice(a bigint) RETURNS bigint LANGUAGE sql AS 'SELECT a + a';
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE nextval('s') > 2 + 0 * t.id) d;
SELECT nextval('s');
SELECT setval('s', 1);
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE CASE nextval('s') WHEN 2 THEN t.id > 0 WHEN 3 THEN true END) d;
-- The inner list uses no column of `t`.
SELECT count(DISTINCT x), count(z) FROM t, LATERAL (SELECT x, t.id + z AS z FROM t b, LATERAL (SELECT nextval('s') AS x, b.id AS z) e) d;
SELECT setval('s', 1);
SELECT count(*) FROM t v, t, LATERAL (SELECT FROM t u WHERE twice(nextval('s') + 0 * t.id) > 6) d;
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE u.id <= t.id AND twice(nextval('s')) > 0 * t.id) d;
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE t.id <> 3 AND nextval('s') > 0 / (t.id - 3)) d;
SELECT nextval('s');
-- A condition that stays still protects the call.
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE t.id <> (SELECT 3) AND twice((random() * 0)::int + 9 / (t.id - 3)) > 0) d;
-- PostgreSQL merges none of these, and draws for each pair.
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE nextval('s') > 0 * t.id LIMIT 100) d;
SELECT count(*) FROM t, LATERAL (SELECT random() FROM t u WHERE nextval('s') > 0 * t.id) d;
SELECT count(*) FROM t, LATERAL (SELECT count(*) FROM t u GROUP BY u.id HAVING nextval('s') > 0 * t.id) d;
SELECT nextval('s');
