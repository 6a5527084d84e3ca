-- Which table, type or column a statement means, and what it may not name.
CREATE TABLE t (a int, b int);
INSERT INTO t VALUES (1, 10), (1, 20), (2, 30);

-- Set operations resolve their types pair by pair.
SELECT 'x' AS v UNION SELECT 'x' UNION SELECT 'x'::name;
SELECT NULL UNION SELECT NULL UNION SELECT 4;
SELECT NULL UNION SELECT 3 UNION SELECT 4.5;
SELECT 16777217 UNION ALL SELECT 1::real UNION ALL SELECT 2::float8;
SELECT 'a '::char(2) UNION SELECT 'a' UNION ALL SELECT 'b'::text;
SELECT 1 UNION ALL SELECT 1 UNION SELECT 2.5 UNION ALL SELECT 1;

-- With ORDER BY, sets are expanded after DISTINCT ON, unless they are among its keys.
SELECT * FROM (SELECT DISTINCT ON (a) a, unnest(ARRAY[b, b + 1]) FROM t ORDER BY a, b) q;
SELECT count(*) FROM (SELECT DISTINCT ON (a) a, generate_series(1, 3) FROM t ORDER BY a LIMIT 4) q;
SELECT count(*) FROM (SELECT DISTINCT ON (a) a, generate_series(1, 3) FROM t) q;
SELECT DISTINCT ON (a) a, generate_series(1, 3) AS g FROM t ORDER BY a, g DESC;
SELECT CASE WHEN a > 5 THEN generate_series(1, 2) ELSE 0 END FROM t;
SELECT coalesce(generate_series(1, 2), 0) FROM t;

UPDATE t SET b = x FROM LATERAL (SELECT t.a AS x) s;
DELETE FROM t USING generate_series(1, t.a) g;
SELECT * FROM t x JOIN t y USING (a) AS x;
SELECT a FROM t LIMIT a;
SELECT (SELECT 1 FROM t LIMIT b) FROM t;
SELECT count(*) OVER (ORDER BY a ROWS b PRECEDING) FROM t;
SELECT count(*) OVER (ORDER BY a RANGE b PRECEDING) FROM t;
SELECT first_value(NULL) OVER () FROM t;
SELECT lag('x') OVER () FROM t;
CREATE TABLE c (a int COLLATE "C");
ALTER TABLE t ADD xmin int;
ANALYZE t (nope);
ANALYZE t (a, a);
ANALYZE (full) t;
ANALYZE t (a);
SELECT sum(b) OVER w FROM t WINDOW w AS (ORDER BY b ROWS 1 PRECEDING);
SELECT sum(b) OVER (w ROWS 2 PRECEDING) FROM t WINDOW w AS (ORDER BY b ROWS 1 PRECEDING);
SELECT sum(b) OVER (w) FROM t WINDOW w AS (ORDER BY b ROWS a PRECEDING);
SELECT interval '3 4:05' minute to second, interval '-4:05.5' minute to second;
SELECT interval '1 day 2:03' minute to second, interval '1 day -2:03' minute to second;
CREATE TABLE c (a int) WITH (oids = true);
CREATE TABLE c (a int) WITH (oids);
CREATE TABLE no_oids (a int) WITH (OIDS = FALSE);
CREATE TABLE c (a int DEFAULT (a));
CREATE UNLOGGED TABLE pg_temp.c (a int);
DROP TABLE nowhere.t;
WITH RECURSIVE r(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r ORDER BY 1) TABLE r;
ANALYZE pg_class;
SELECT sum(b) OVER (w) FROM t WINDOW w AS (RANGE a PRECEDING);
CREATE VIEW v AS TABLE t;
-- expect: 0A000
CREATE TABLE c (LIKE v);
CREATE TABLE ids (a xid8, b int);
INSERT INTO ids VALUES ('10', 1), ('9', 2), (NULL, 3), ('9', 4);
SELECT a, sum(b) FROM ids WHERE a > '1' GROUP BY a ORDER BY a;
-- expect: 0A000
CREATE TABLE c (a int) DISTRIBUTED BY (a int4_ops);
SELECT 'a' < 'B' COLLATE "POSIX";
-- expect: 0A000
SELECT 'a' < 'B' COLLATE "en_US";

-- A parameter keeps the type that an earlier output gave it.
PREPARE shifted AS SELECT f, g FROM (SELECT a + $1 AS f, $1 AS g FROM t) s WHERE g > 1;
EXECUTE shifted(2);

-- Neither a replaced view nor a recursive query may declare other digits.
CREATE VIEW money AS SELECT b::numeric(10, 1) FROM t;
CREATE OR REPLACE VIEW money AS SELECT b::numeric(10, 2) FROM t;
CREATE OR REPLACE VIEW money AS SELECT b::numeric(10, 1) FROM t UNION ALL SELECT a::numeric(10, 1) FROM t;
WITH RECURSIVE r(n) AS (SELECT 1::numeric(3, 0) UNION ALL SELECT (n + 1)::numeric(5, 1) FROM r WHERE n < 3) TABLE r;
WITH RECURSIVE r(n) AS (SELECT 1::numeric(5, 1) UNION ALL SELECT (n + 1)::numeric(5, 1) FROM r WHERE n < 3) TABLE r;

-- pg_temp is searched, and created in, where the search path names it.
CREATE TABLE place AS SELECT 'permanent' AS name;
CREATE TEMP TABLE place AS SELECT 'temporary' AS name;
SELECT set_config('search_path', current_schema() || ', pg_temp', false) IS NULL;
INSERT INTO place VALUES ('added');
SELECT name FROM place;
SELECT relpersistence FROM pg_class WHERE oid = 'place'::regclass;
SET search_path = pg_temp;
SELECT current_schema() LIKE 'pg\_temp\_%';
CREATE TABLE scratch (a int);
SELECT * FROM pg_temp.scratch;
SELECT name FROM place;
