-- A LATERAL query that mentions the outer row runs for each outer row, with the LATERAL lists inside it.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id DISTRIBUTED BY (id);
CREATE SEQUENCE s;
-- expect: true
SELECT (25, 25) = (SELECT count(DISTINCT x), count(z) FROM t, LATERAL (SELECT x, t.id + z AS z FROM t b, LATERAL (SELECT nextval('s') AS x, b.id AS z) e) d);
SELECT count(DISTINCT x), count(z) FROM t, LATERAL (SELECT x, t.id + z AS z FROM t b, LATERAL (SELECT nextval('s') AS x, b.id AS z) e LIMIT ALL) d;
SELECT count(DISTINCT x), count(z) FROM t, LATERAL (WITH m AS (SELECT * FROM t) SELECT x, t.id + z AS z FROM m b, LATERAL (SELECT nextval('s') AS x, b.id AS z) e) d;
