-- A statement fails when PostgreSQL's does, and for the same reason if it has several.
CREATE TABLE reading (id int, day date, at timestamp, level float8) DISTRIBUTED BY (id);
INSERT INTO reading VALUES (0, '2021-03-04', '2021-03-04', 1.5), (1, '3000000-01-01', '4714-11-24 00:10 BC', NULL),
  (2, '4714-11-24 BC', 'infinity', 2), (3, 'infinity', '-infinity', 7), (4, NULL, NULL, NULL);

-- Comparing needs no cast, so a value that the other type cannot hold is before or after all of its finite ones.
SET TIME ZONE 'Asia/Tokyo';
SELECT id, day > '2021-03-04'::timestamptz, day < 'infinity'::timestamptz, day > '-infinity'::timestamptz, at <= day FROM reading;
SELECT id, '1999-01-01'::timestamptz > at, at = '-infinity'::timestamptz FROM reading;
SELECT id FROM reading WHERE day IN ('2021-03-04'::timestamptz, 'infinity'::timestamptz);
SELECT '400000-01-01'::date BETWEEN '2000-01-01'::timestamptz AND 'infinity'::timestamptz;
SELECT id FROM reading WHERE day::timestamptz > '2021-03-04'::timestamptz;
SELECT a.id, b.id FROM reading a JOIN reading b ON a.day = b.at;
SELECT a.id, b.id FROM reading a FULL JOIN reading b ON a.day = b.at;
SELECT a.id, b.id FROM reading a JOIN reading b ON a.day IS NOT DISTINCT FROM b.at;
SELECT id, day IN (SELECT at FROM reading), at NOT IN (SELECT day FROM reading WHERE id < 4) FROM reading;
SELECT id, at < ALL (SELECT day FROM reading WHERE id < 2), day > ANY (SELECT at FROM reading) FROM reading;
SELECT a.id FROM reading a JOIN reading b ON a.day = b.at JOIN reading c ON c.day = b.at;
RESET TIME ZONE;

-- The columns of a single row of VALUES are constants, and a subquery's result is none.
SELECT CASE WHEN 1 > ALL (SELECT 0) THEN a ELSE a % 0 END FROM (VALUES (3, -2)) t(a, b);
SELECT b / a BETWEEN (VALUES (2)) AND b % 0 FROM (VALUES (3, -2)) t(a, b);
SELECT 0 BETWEEN (VALUES (a)) AND |/ -1 FROM (VALUES (3, -2)) t(a, b);
SELECT 1 BETWEEN (VALUES (2)) AND |/ b FROM (VALUES (3, -2)) t(a, b);
SELECT CASE WHEN a = 0 THEN 0 ELSE 1 / a END FROM (VALUES (0)) t(a);
SELECT CASE WHEN (SELECT true) THEN 0 ELSE 1 / a END FROM (VALUES (0), (0)) t(a);
SELECT CASE WHEN (SELECT true) THEN 0 ELSE 1 / a END FROM (SELECT * FROM (VALUES (0)) t(a) LIMIT 1) s;
SELECT CASE WHEN (SELECT true) THEN 0 ELSE 1 / a END FROM (SELECT * FROM (VALUES (0)) t(a) OFFSET 0) s;
CREATE TABLE no_reading (id int);
SELECT id FROM no_reading WHERE false AND (SELECT id) > 1 / 0;

-- A product of 39 digits fails only if the types of its factors fix its places.
CREATE TABLE factor (free numeric, fixed bigint) DISTRIBUTED RANDOMLY;
INSERT INTO factor VALUES (614180323328, 614180323328);
SELECT trim_scale(free * (free * 0.50) * (free * 0.50)) FROM factor;
-- expect: 22003
SELECT trim_scale(fixed * (fixed * 0.50) * (fixed * 0.50)) FROM factor;

-- A bad RANGE offset fails only when a key is measured by it. A bad ROWS offset always does.
SELECT count(*) OVER (ORDER BY level RANGE 'NaN' PRECEDING) FROM reading WHERE id > 9;
SELECT count(*) OVER (ORDER BY level RANGE -2 PRECEDING) FROM reading WHERE level IS NULL;
SELECT count(*) OVER (ORDER BY id RANGE BETWEEN 1 PRECEDING AND -1 FOLLOWING) FROM reading WHERE id > 9;
SELECT count(*) OVER (ORDER BY day RANGE '-1 day' PRECEDING) FROM reading WHERE id = 4;
SELECT count(*) OVER (ORDER BY day RANGE '-1 day' PRECEDING) FROM reading WHERE id = 0;
SELECT count(*) OVER (ORDER BY level RANGE 'NaN' PRECEDING) FROM reading;
SELECT count(*) OVER (ORDER BY id ROWS -1 PRECEDING) FROM reading WHERE id > 9;

-- In an offset or a limit, an aggregate or a wrong type is reported before a variable.
SELECT count(*) OVER (ORDER BY id RANGE level PRECEDING) FROM reading;
SELECT count(*) OVER (ORDER BY id RANGE id PRECEDING) FROM reading;
SELECT count(*) OVER (ORDER BY id ROWS max(id) PRECEDING) FROM reading GROUP BY id;
SELECT count(*) OVER (ORDER BY id ROWS count(*) PRECEDING) FROM reading;
SELECT id FROM reading LIMIT max(id);
SELECT id FROM reading LIMIT day;
VALUES (1) UNION VALUES (2) ORDER BY 1 LIMIT 1;
SELECT count(*) OVER (framed), absent(id) FROM reading WINDOW framed AS (ROWS 1 PRECEDING);
SELECT count(*) OVER (framed ROWS 2 PRECEDING) FROM reading WINDOW framed AS (ROWS 1 PRECEDING);

-- With neither keys nor aggregates, the rows are not read.
SELECT 'kept' FROM reading WHERE 7 / id > 1 HAVING true;
SELECT 'kept' FROM reading WHERE 7 / id > 1 GROUP BY (), GROUPING SETS ((), ());
SELECT count(*) FROM reading WHERE 7 / id > 1 HAVING true;
WITH RECURSIVE endless(n) AS (SELECT 1 UNION SELECT 2 FROM endless HAVING true) SELECT n FROM endless;

SELECT percentile_disc(level) FROM reading;
SELECT percentile_disc(0.5, level) FROM reading;
SELECT mode(level) FROM reading;
SELECT id, (WITH inside AS (SELECT 1) SELECT max((SELECT reading.id FROM inside))) FROM reading;
WITH outside AS (SELECT 1) SELECT (SELECT max((SELECT reading.id FROM outside))) FROM reading;
SELECT 2 + ALL ('{4}');
SELECT id + ANY (ARRAY[id]) FROM reading;
-- expect: 0A000
SELECT ARRAY[1]::int2vector;

-- A default that does not fit fails when it is used. One that cannot be read fails at once.
CREATE TABLE label (id int, short varchar(2) DEFAULT 'long', amount numeric(2, 1) DEFAULT '123', code char(1) DEFAULT 'a ');
INSERT INTO label VALUES (1, 'ok', 1);
INSERT INTO label (id, amount) VALUES (2, 1);
INSERT INTO label (id, short) VALUES (3, 'ok');
INSERT INTO label (id, amount) SELECT id, 1 FROM reading WHERE id > 9;
TABLE label;
CREATE TABLE unreadable (amount numeric(2, 1) DEFAULT 'many');

INSERT INTO absent (a.b) VALUES (1);
INSERT INTO label (a.b) VALUES (1);
INSERT INTO label (id.b) VALUES (1);
UPDATE label SET label.id = 1;
UPDATE label SET (short, id.b) = ('', 1);
CREATE TABLE pg_absent.t (id int);
CREATE VIEW selecting AS SELECT 1 INTO elsewhere UNION SELECT 2;
COPY (SELECT 1 INTO elsewhere) TO STDOUT;
VACUUM (PARALLEL 2000) absent;
VACUUM (FULL, PARALLEL 1) label;
VACUUM (INDEX_CLEANUP sometimes) label;
VACUUM (PARALLEL 0, INDEX_CLEANUP auto) label;
CREATE VIEW first_link AS SELECT 1 AS n;
CREATE VIEW second_link AS TABLE first_link;
-- expect: 0A000
CREATE OR REPLACE VIEW first_link AS TABLE second_link;
BEGIN READ ONLY;
SELECT 1;
-- expect: 0A000
RESET transaction_read_only;
ROLLBACK;

-- A view, default or check depends on a schema that it names as a regnamespace.
CREATE SCHEMA named_by_view;
CREATE SCHEMA named_by_default;
CREATE VIEW pointing AS SELECT 'named_by_view'::regnamespace::text AS place, 'pg_catalog'::regnamespace::text AS system;
CREATE VIEW pointing_too AS TABLE pointing;
CREATE VIEW named_by_view.own AS SELECT 'named_by_view'::regnamespace::text AS place;
CREATE TABLE placed (id int, place text DEFAULT 'named_by_default'::regnamespace::text);
SELECT refobjid::regnamespace::text FROM pg_depend JOIN pg_rewrite r ON r.oid = objid
  WHERE ev_class = 'pointing'::regclass AND classid = 'pg_rewrite'::regclass AND refclassid = 'pg_namespace'::regclass;
SELECT pg_get_viewdef('pointing') LIKE '%''named_by_view''::regnamespace%';
DROP VIEW named_by_view.own;
DROP SCHEMA named_by_view;
DROP SCHEMA named_by_default;
TABLE pointing_too;
INSERT INTO placed (id) VALUES (1);
DROP SCHEMA named_by_view, named_by_default CASCADE;
SELECT to_regclass('pointing'), to_regclass('pointing_too');
INSERT INTO placed (id) VALUES (2);
TABLE placed;
