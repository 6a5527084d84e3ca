-- A query draws for all its rows, though a limit reads only the first. PostgreSQL moves the sequence less.
-- The WHERE tests the drawn value, and a subquery, a window or a second reader lies between, or the limit is in a correlated subquery.
-- Cause: the executor's limit paces only a stream of filters and projections (crates/executor/src/operators/limit.rs).
CREATE TABLE t AS SELECT id FROM generate_series(1, 12) id;
CREATE SEQUENCE first;
CREATE SEQUENCE second;
CREATE SEQUENCE third;
CREATE SEQUENCE fourth;
SELECT * FROM (SELECT id, nextval('first') AS n FROM t ORDER BY id) q WHERE n NOT IN (SELECT id FROM t WHERE id < 4) LIMIT 2;
SELECT * FROM (SELECT row_number() OVER (), n FROM (SELECT nextval('second') AS n FROM t ORDER BY id) d) q WHERE n > 3 LIMIT 2;
WITH w AS (SELECT nextval('third') AS n FROM t ORDER BY id) SELECT (SELECT n FROM w WHERE n > 3 LIMIT 1), (SELECT n FROM w WHERE n > 5 LIMIT 1);
SELECT (SELECT n FROM (SELECT id, nextval('fourth') AS n FROM t ORDER BY id) d WHERE id > o.id AND n % 2 = 0 LIMIT 1) FROM (VALUES (1), (2)) o (id);
-- Each branch of a UNION ALL draws for as many rows as the whole limit takes.
CREATE SEQUENCE fifth;
SELECT count(*) FROM (SELECT nextval('fifth') FROM t UNION ALL SELECT nextval('fifth') FROM t LIMIT 14) q;
SELECT nextval('fifth'), nextval('first'), nextval('second'), nextval('third'), nextval('fourth');
-- A subquery that can both fail and vary is not tested before the calls of a union.
CREATE SEQUENCE sixth;
SELECT max(n) FROM (SELECT id, nextval('sixth') AS n FROM t UNION ALL SELECT id, nextval('sixth') FROM t) u WHERE id = (SELECT 3 / id FROM t ORDER BY id LIMIT 1);
