-- A query draws for all its rows, though a limit reads only the first. PostgreSQL moves the sequence less.
-- Each second statement counts the calls.
-- Cause: the calls are no part of a stream that crates/planner/src/place/paced.rs can pace.
CREATE TABLE t AS SELECT id FROM generate_series(1, 12) id;
CREATE SEQUENCE s;
CREATE VIEW d AS SELECT id, nextval('s') AS n FROM t ORDER BY id;
-- A WITH query has two readers.
WITH w AS (SELECT * FROM d) SELECT (SELECT n FROM w WHERE n > 3 LIMIT 1), (SELECT n FROM w WHERE n > 5 LIMIT 1);
SELECT nextval('s'), setval('s', 1, false);
-- A window does more than number the rows, or a sort repeats their order above a subquery.
SELECT * FROM (SELECT lag(id) OVER (), n FROM d) q WHERE n > 3 LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT * FROM d WHERE n NOT IN (SELECT id FROM t WHERE id < 4) ORDER BY id LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
-- The rows are those of a VALUES list, and pass a set, a join or a UNION ALL.
SELECT n, generate_series(1, 2) FROM (VALUES (nextval('s')), (nextval('s'))) v (n) LIMIT 1;
SELECT nextval('s'), setval('s', 1, false);
-- A correlated limit is over a subquery or a union, or takes more than 255 rows. Later outer rows get higher values.
SELECT (SELECT n FROM d WHERE id > o.id AND n NOT IN (SELECT id FROM t WHERE id < 4) LIMIT 1) FROM (VALUES (1), (2)) o (id);
SELECT nextval('s'), setval('s', 1, false);
SELECT (SELECT n FROM (SELECT * FROM d UNION ALL SELECT * FROM d) u WHERE id > o.id LIMIT 1) FROM (VALUES (1), (2)) o (id);
SELECT nextval('s'), setval('s', 1, false);
SELECT (SELECT n FROM (SELECT nextval('s') AS n FROM generate_series(o.id, 400)) q WHERE n > 3 LIMIT 1 OFFSET 300) FROM (VALUES (1), (2)) o (id);
SELECT nextval('s'), setval('s', 1, false);
-- A subquery that can both fail and vary is not tested before the calls of a union.
SELECT max(n) FROM (SELECT id, nextval('s') AS n FROM t UNION ALL SELECT id, nextval('s') FROM t) u WHERE id = (SELECT 3 / id FROM t ORDER BY id LIMIT 1);
-- A correlated limit is over a condition on another column that can fail, which is guarded by a join.
SELECT setval('s', 1, false);
SELECT (SELECT n FROM (SELECT g, nextval('s') AS n FROM generate_series(o.id, 12) g) q WHERE (g + 1) % 2 = 0 AND n % 3 = 1 LIMIT 1) FROM (VALUES (1), (2)) o (id);
SELECT nextval('s'), setval('s', 1, false);
-- The reverse: a row of VALUES that the limit spares is not computed, though PostgreSQL fails on its constant while it plans.
VALUES (nextval('s')), (2147483647 + 1) LIMIT 1;
SELECT nextval('s'), setval('s', 1, false);
-- A condition waits for a window, and the limit sorts as that window does.
SELECT * FROM (SELECT id, nextval('s') AS n, row_number() OVER (ORDER BY id) AS r FROM t) q WHERE r < 2.5 ORDER BY id LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
