-- A volatile subquery runs for each outer row, even if only a column that nothing reads mentions that row.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE SEQUENCE s;
-- expect: true
SELECT 5 = (SELECT count(DISTINCT (SELECT r FROM (SELECT nextval('s') AS r, t.id AS a) d)) FROM t);
-- expect: true
SELECT 5 = (SELECT count(DISTINCT r) FROM t, LATERAL (SELECT DISTINCT r FROM (SELECT nextval('s') AS r, (SELECT t.id) AS a) m) d);
CREATE FUNCTION drawn(a int) RETURNS bigint LANGUAGE sql AS $$SELECT r FROM (SELECT nextval('s') AS r, a) d$$;
SELECT count(DISTINCT drawn(id)) FROM t;
SELECT count(DISTINCT (SELECT r FROM (SELECT DISTINCT nextval('s') AS r, t.id AS a) d)) FROM t;
SELECT count(DISTINCT (SELECT r FROM (SELECT nextval('s') AS r, t.id + random() AS a) d)) FROM t;
SELECT count(DISTINCT (WITH d AS (SELECT nextval('s') AS r, t.id AS a) SELECT r FROM d)) FROM t;
SELECT count(DISTINCT r) FROM t, LATERAL (SELECT max(r) AS r FROM (SELECT nextval('s') AS r, t.id AS a) m) d;
