-- A LATERAL list inside another LATERAL query drew again for each outer row, though it used none of that row's columns.
-- Cause: crates/planner/src/decorrelate/volatile.rs stored single nodes that draw, but not a join with a LATERAL item.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id DISTRIBUTED BY (id);
CREATE SEQUENCE s;
SELECT count(DISTINCT x), count(z) FROM t, LATERAL (SELECT x, t.id + z AS z FROM t b, LATERAL (SELECT nextval('s') AS x, b.id AS z) e) d;
-- PostgreSQL merges none of these.
SELECT count(DISTINCT x), count(z) FROM t, LATERAL (SELECT x, t.id + z AS z FROM t b, LATERAL (SELECT nextval('s') AS x, b.id AS z) e LIMIT ALL) d;
SELECT count(DISTINCT x), count(z) FROM t, LATERAL (WITH m AS (SELECT * FROM t) SELECT x, t.id + z AS z FROM m b, LATERAL (SELECT nextval('s') AS x, b.id AS z) e) d;
SELECT nextval('s');
