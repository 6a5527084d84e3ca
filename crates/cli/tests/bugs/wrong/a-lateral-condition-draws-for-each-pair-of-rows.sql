-- A condition of a LATERAL query that uses only outer columns draws for each pair of rows. PostgreSQL draws for each outer row.
-- And `nextval` BETWEEN SYMMETRIC draws in another order over several rows, so other rows pass.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id;
CREATE SEQUENCE s;
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE nextval('s') > 2 + 0 * t.id) d;
SELECT nextval('s');
-- 220bd883 answered this one.
SELECT setval('s', 1);
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE CASE nextval('s') WHEN 2 THEN t.id > 0 WHEN 3 THEN true END) d;
-- This one too. The inner list uses no column of `t`.
SELECT count(DISTINCT x), count(z) FROM t, LATERAL (SELECT x, t.id + z AS z FROM t b, LATERAL (SELECT nextval('s') AS x, b.id AS z) e) d;
SELECT setval('s', 1);
SELECT count(*) FROM generate_series(1, 5) WHERE nextval('s') BETWEEN SYMMETRIC 4 AND 2;
SELECT nextval('s');
