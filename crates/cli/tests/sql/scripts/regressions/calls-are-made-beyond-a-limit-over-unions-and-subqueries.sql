-- A query drew for rows that a limit never read, if a UNION ALL, a subquery or a numbering lay between, or the limit was correlated.
-- A correlated subquery also lost the order of its calls to a condition on the outer row. Each second statement counts the calls.
-- Cause: the executor's limit paced only filters and projections. See crates/planner/src/place/paced.rs.
CREATE SEQUENCE s;
CREATE TABLE t (id int, k int);
CREATE TABLE o (id int, k int);
CREATE TABLE i (id int);
INSERT INTO t SELECT id, id % 3 + 1 FROM generate_series(1, 12) id;
INSERT INTO o SELECT id, nullif(id % 4, 3) FROM generate_series(1, 9) id;
INSERT INTO i VALUES (1), (2), (3);
SELECT set_config('my.last', '0', false);
SELECT * FROM ((SELECT id, k, nextval('s') AS n FROM t ORDER BY id) UNION ALL (SELECT id, k, nextval('s') AS n FROM t ORDER BY id)) u WHERE k = 1 LIMIT 5;
SELECT nextval('s'), setval('s', 1, false);
SELECT (SELECT n FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE id > o.id AND n % 2 = 0 LIMIT 1) FROM (VALUES (1), (2)) o (id);
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT n FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE id > o.id AND n % 3 = 0 LIMIT 1) FROM (SELECT * FROM o ORDER BY id) o;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT string_agg(id || ':' || n, ',') FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE id > o.id + 6) FROM (SELECT * FROM o ORDER BY id) o;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) q WHERE n NOT IN (SELECT id FROM i) LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, set_config('my.last', id::text, false)::int AS n FROM t ORDER BY id) q WHERE n NOT IN (SELECT id FROM i) LIMIT 2 OFFSET 1;
SELECT current_setting('my.last');
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) q WHERE n NOT IN (SELECT k FROM o) LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) q WHERE n NOT IN (SELECT id FROM o WHERE id < 0) LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) q WHERE (n, k) NOT IN (SELECT id, k FROM o) LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) q WHERE n IN (SELECT id * 2 FROM o) OR n = 3 LIMIT 3;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) q WHERE n > (SELECT max(id) FROM i) LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) q WHERE n > (SELECT id FROM i WHERE id = 2) LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) q WHERE n > ALL (SELECT id FROM i) LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) q WHERE n > (SELECT count(*) FROM o WHERE o.k = q.k) LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT *, (SELECT max(id) FROM o WHERE o.k = q.k) FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) q WHERE n > 3 LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT n FROM (SELECT id, k, nextval('s') AS n FROM t) q WHERE n NOT IN (SELECT id FROM i) LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM ((SELECT id, k, nextval('s') AS n FROM t ORDER BY id) UNION ALL (SELECT id, k, nextval('s') AS n FROM t ORDER BY id)) q WHERE n NOT IN (SELECT id FROM t) LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT row_number() OVER (), n FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d) q WHERE n NOT IN (SELECT id FROM i) LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) q WHERE n NOT IN (SELECT id FROM i) ORDER BY id DESC LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
-- Wide columns are not fetched between the calls and their limit.
CREATE TABLE wide AS SELECT id, id % 1000 AS k, md5(id::text) || repeat('x', 200) AS x FROM generate_series(1, 300000) id;
ANALYZE wide;
(SELECT id, x, 0 FROM wide WHERE k = 1 ORDER BY x) UNION ALL (SELECT id, x, nextval('s') FROM wide ORDER BY id DESC) LIMIT 3 OFFSET 299;
SELECT nextval('s'), setval('s', 1, false);
-- Once a correlated limit has made many round trips, its later outer rows go by forecasts.
SELECT id, (SELECT n || ':' || id FROM (SELECT id, nextval('s') AS n FROM generate_series(o.id, 400) id ORDER BY id DESC) d WHERE n % 331 = 0 LIMIT 1) FROM generate_series(1, 200) o (id);
SELECT nextval('s'), setval('s', 1, false);
