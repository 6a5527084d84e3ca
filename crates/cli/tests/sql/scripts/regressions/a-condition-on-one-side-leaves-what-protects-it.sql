-- A volatile condition that was taken to its FROM item failed there, because the conditions that protect it stayed behind.
CREATE TABLE t AS SELECT id, id % 3 AS k FROM generate_series(1, 7) id;
CREATE TABLE u AS SELECT id, id % 3 AS k FROM generate_series(1, 11) id;
CREATE TABLE nothing (id int);
CREATE TABLE texts AS SELECT k, CASE id WHEN 3 THEN 'x' ELSE id::text END AS s FROM t;
CREATE SEQUENCE s;
CREATE FUNCTION twice(a bigint) RETURNS bigint LANGUAGE sql AS 'SELECT a + a';
CREATE FUNCTION refuses_three(a int) RETURNS bool LANGUAGE plpgsql AS $$BEGIN IF a = 3 THEN RAISE 'three'; END IF; RETURN random() < 2; END$$;
ANALYZE;
SELECT count(*) FROM texts a JOIN u ON a.k = u.k AND a.s ~ '^[0-9]+$' WHERE a.s::int > 1 AND random() < a.k;
SELECT count(*) FROM t JOIN u ON t.k = u.k AND t.id + 0 <> 3 WHERE 6 / (t.id - 3) < 9 AND random() < t.k;
SELECT count(*) FROM t JOIN u USING (id) WHERE (SELECT count(*) FROM nothing) > 0 AND refuses_three(t.id);
SELECT count(*) FROM (SELECT twice(t.id) AS x FROM t, u) q WHERE nextval('s') > 0 * x;
SELECT count(x) FROM t, LATERAL (SELECT twice(u.id) AS x FROM u WHERE nextval('s') > 0 * t.id) d;
SELECT setval('s', 154);
SELECT count(DISTINCT x), count(z) FROM t, LATERAL (SELECT x, twice(t.id + z) AS z FROM t b, LATERAL (SELECT nextval('s') AS x, b.id AS z) e) d;
SELECT count(DISTINCT (SELECT r FROM (SELECT nextval('s') AS r, twice(t.id)) d)) FROM t;
