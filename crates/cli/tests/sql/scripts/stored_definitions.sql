-- Views, defaults and checks mean what they meant when they were made, and are shown with today's names.

-- A literal is read once, in the time zone of the session that wrote it.
SET timezone = 'UTC';
CREATE TABLE bill (at timestamptz, amount int, due date, wall timestamp);
INSERT INTO bill VALUES ('2025-01-31 20:00+00', 100, '2025-02-01', '2025-02-01'), ('2025-02-01 03:00+00', 10, '2025-01-01', '2025-01-01');
CREATE VIEW january AS SELECT sum(amount) FROM bill WHERE at < '2025-02-01';
CREATE VIEW over_january AS SELECT *, '2025-02-01 00:00:00+00' AS label FROM january;
CREATE VIEW of_the_reader AS SELECT at::text AS shown, at::date AS day, wall::timestamptz AS moment, '2025-02-01'::text::timestamptz AS late FROM bill;
CREATE TABLE period (id int, opens timestamptz DEFAULT '2025-02-01', CHECK (opens >= '2025-02-01'));
SET timezone = 'America/New_York';
TABLE january;
TABLE over_january;
TABLE of_the_reader;
INSERT INTO period (id) VALUES (1);
INSERT INTO period VALUES (2, '2025-02-01 01:00+00');
INSERT INTO period VALUES (3, '2025-01-31 23:00+00');
CREATE TABLE period_copy (extra int, LIKE period INCLUDING DEFAULTS INCLUDING CONSTRAINTS);
INSERT INTO period_copy (id) VALUES (4);
INSERT INTO period_copy VALUES (0, 5, '2025-01-31 23:00+00');
ALTER TABLE period ADD closes timestamptz DEFAULT '2025-03-01';
SET timezone = 'UTC';
INSERT INTO period (id) VALUES (6);
TABLE period;
TABLE period_copy;

-- Each construct that gives a literal its type. The round trip of views runs these under other settings.
SELECT amount FROM bill WHERE at < '2025-02-01' AND due <= '2025-02-01';
SELECT at < '2025-02-01', count(*) FROM bill b GROUP BY b.at < '2025-02-01';
SELECT at BETWEEN '2025-02-01' AND '2025-02-01 04:00', '2025-02-01' BETWEEN at AND at + interval '5' hour FROM bill;
SELECT at IN ('2025-01-31 20:00', '2025-02-02'), at = ANY ('{2025-01-31 20:00}'), at = ANY (ARRAY['2025-01-31 20:00']::timestamptz[]) FROM bill;
SELECT '2025-01-31 20:00' IN (SELECT at FROM bill), (amount, at) < (100, '2025-01-31 21:00') FROM bill;
SELECT lag(at, 1, '2025-01-01') OVER w, count(*) FILTER (WHERE at < '2025-02-01') OVER (w ROWS 1 PRECEDING) FROM bill WHERE due >= '2025-01-01' WINDOW w AS (ORDER BY at);
SELECT at FROM bill UNION SELECT '2025-06-01';
SELECT * FROM (VALUES ('2025-06-01', '2025-07-01'), (timestamptz '2025-08-01', 'text')) v;
SELECT * FROM generate_series('2025-06-01', timestamptz '2025-06-01 02:00', '1 hour');
SELECT generate_series('2025-06-01', timestamptz '2025-06-01 02:00', '1 hour');
SELECT unnest('{2025-06-01}'::timestamptz[]);
SELECT coalesce(nullif(at, '2025-01-31 20:00'), '2025-06-01'), CASE at WHEN '2025-01-31 20:00' THEN 'first' END, greatest(at, '2025-02-01') FROM bill;
SELECT '2025-06-01 10:00:00.567'::timestamptz(1), '0044-03-15 BC'::timestamptz, 'infinity'::timestamptz;
WITH RECURSIVE r(at) AS (SELECT min(at) FROM bill UNION SELECT '2025-06-01' FROM r) SELECT * FROM r;
SELECT lead(at, 1, '2099-12-31') OVER w, lead(at, 1, '2099-12-31') OVER w - at, lead(due, 1, '2099-12-31') OVER w FROM bill WINDOW w AS (ORDER BY at);
SELECT '2025-06-01' AS label, * FROM generate_series('2025-06-01', timestamptz '2025-06-01 02:00', '1 hour'), (SELECT '2025-06-01') s;
SELECT (at, amount) IN (('2025-01-31 20:00', 100), ('2025-01-31 20:00', 10)), (at, amount) < ('2025-01-31 21:00', 0) FROM bill;
-- expect: 0A000
CREATE VIEW two_types AS SELECT (at, due) < ('2025-02-01', '2025-02-01') FROM bill;
CREATE VIEW two_types AS SELECT CASE at WHEN '2025-02-01' THEN '2025-02-01' END FROM bill;
-- Each column of a set operation or of VALUES gives the same text its own type.
SELECT at, due, 'text' FROM bill UNION ALL SELECT '1900-01-01', '1900-01-01', '1900-01-01';
SELECT '2025-01-01', bill.*, '2025-01-01' FROM bill EXCEPT SELECT due, at, amount, due, wall, at FROM bill;
SELECT * FROM (VALUES ('2025-06-01', '2025-06-01'), (date '2025-08-01', timestamptz '2025-08-01')) v;
WITH RECURSIVE r(at, due) AS (SELECT at, due FROM bill UNION SELECT '2025-06-01', '2025-06-01' FROM r) SELECT * FROM r;
SELECT at, at = '2025-01-31 20:00' COLLATE "C" FROM bill UNION SELECT '2025-06-01' COLLATE "C", true;
-- A comparison may use a literal more than once, and each use counts.
SELECT '2025-02-01' IN (at, at + interval '4 hours', now(), now()), '2025-02-01' BETWEEN SYMMETRIC at AND now() FROM bill;
SELECT ('2025-02-01', 100) IN ((at, amount), (at + interval '4 hours', amount)), ('2025-02-01', 1) BETWEEN (at, 0) AND (now(), 0) FROM bill;
SELECT ('2025-02-01 03:00', 10) >= ALL (SELECT at, amount FROM bill), '2025-02-01 03:00' IN (SELECT due FROM bill);
SELECT (at, '2025-01-31 21:00') OVERLAPS (timestamptz '2025-01-31 22:00', '2025-01-31 23:00') FROM bill;
-- expect: 0A000
CREATE VIEW two_types AS SELECT '2025-02-01' IN (at, date '2025-02-01') FROM bill;
-- expect: 0A000
CREATE VIEW two_types AS SELECT ('2025-02-01', '2025-02-01') IN ((at, due), (at, due)) FROM bill;
-- expect: 0A000
CREATE VIEW two_types AS SELECT ('2025-02-01', '2025-02-01') BETWEEN (at, due) AND (at, due) FROM bill;
-- expect: 0A000
CREATE VIEW two_types AS SELECT ('2025-02-01', '2025-02-01') >= ALL (SELECT at, due FROM bill);
SELECT (at, '2025-02-01') OVERLAPS (due::timestamptz, '2025-02-01') FROM bill;
CREATE VIEW invalid AS SELECT amount FROM bill WHERE at < 'never';

-- 'now' is the time of the definition, and now() that of the reader.
CREATE VIEW made AS SELECT 'now'::timestamptz AS fixed, now() AS moving;
CREATE TABLE stamped (id int, fixed timestamp DEFAULT 'now', moving timestamp DEFAULT now());
SELECT pg_sleep(0.01);
INSERT INTO stamped (id) VALUES (1);
SELECT fixed < now(), moving = now() FROM made;
SELECT fixed < moving FROM stamped;

-- Definitions show the present names.
CREATE VIEW amounts AS SELECT amount FROM bill;
ALTER TABLE bill RENAME amount TO cents;
SELECT pg_get_viewdef('amounts'), pg_get_viewdef('january'), pg_get_viewdef('january', true);
ALTER TABLE period RENAME opens TO "Opens";
SELECT pg_get_constraintdef(oid), pg_get_constraintdef(oid, true), pg_get_expr(conbin, conrelid, true) FROM pg_constraint WHERE conrelid = 'period'::regclass;
CREATE TABLE common (a int DEFAULT 1 + 2 * 3, b text DEFAULT 'it''s', c varchar(9) DEFAULT 'x', d date DEFAULT current_date,
    e timestamptz DEFAULT now(), f bool DEFAULT false, g date DEFAULT '2025-01-01', h int DEFAULT NULL,
    CHECK (a > 0 AND (h IS NULL OR h <> a - (1 - a))));
SELECT adnum, pg_get_expr(adbin, adrelid), pg_get_expr(adbin, adrelid, true) FROM pg_attrdef WHERE adrelid = 'common'::regclass;
SELECT pg_get_constraintdef(oid), pg_get_constraintdef(oid, true) FROM pg_constraint WHERE conrelid = 'common'::regclass;

-- Names that a rename could make clash.
CREATE TABLE l (k int, x int);
CREATE TABLE r (k bigint, y int);
INSERT INTO l VALUES (1, 10), (2, 20);
INSERT INTO r VALUES (2, 200), (3, 300);
SELECT * FROM l NATURAL FULL JOIN r;
SELECT k, j.k, count(*) FROM l LEFT JOIN r USING (k) AS j GROUP BY k;
SELECT j.* FROM (l JOIN r USING (k)) j(a, b), l;
WITH "Order" AS (SELECT 1 AS k) SELECT * FROM "Order", l;
SELECT x FROM l WHERE EXISTS (SELECT FROM r "Order" WHERE y = x * 10);
SELECT * FROM (SELECT * FROM l, r) both_sides;
SELECT x AS k FROM l ORDER BY k DESC LIMIT 1;
SELECT l.* IS NULL FROM r LEFT JOIN l ON l.k = r.k;

-- A regclass follows its relation, and depends on it.
CREATE TABLE named (id int);
CREATE VIEW naming AS SELECT 'named'::regclass::text AS own, 'pg_class'::regclass::text AS system;
CREATE TABLE pointing (id int, target text DEFAULT 'named'::regclass);
ALTER TABLE named RENAME TO renamed;
CREATE TABLE named (id int);
TABLE naming;
-- expect: 0A000
CREATE OR REPLACE VIEW naming AS SELECT 'naming'::regclass::text AS own, '' AS system;
INSERT INTO pointing (id) VALUES (1);
DROP TABLE renamed;
DROP VIEW naming;
DROP TABLE renamed;
DROP TABLE renamed CASCADE;
INSERT INTO pointing (id) VALUES (2);
TABLE pointing;

-- So does a regtype of a row type, or of its array.
CREATE TABLE typed (id int);
CREATE TABLE listed (id int);
CREATE VIEW typing AS SELECT 'typed'::regtype::text AS own, 'listed[]'::regtype::text AS many, coalesce(NULL::regtype, 'typed')::text AS implied, 'int4'::regtype::text AS built_in;
CREATE TABLE typed_by_default (id int, target text DEFAULT 'typed'::regtype CHECK (target = 'typed'::regtype::text));
ALTER TABLE typed RENAME TO retyped;
ALTER TABLE listed RENAME TO relisted;
CREATE TABLE typed (id int);
TABLE typing;
INSERT INTO typed_by_default (id) VALUES (1);
INSERT INTO typed_by_default VALUES (2, 'typed');
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'typed_by_default'::regclass;
DROP TABLE relisted;
DROP TABLE relisted CASCADE;
TABLE typing;
DROP TABLE retyped;
DROP TABLE retyped CASCADE;
INSERT INTO typed_by_default (id) VALUES (3);
TABLE typed_by_default;

-- A regnamespace is stored as its oid, and a regproc as its name. A regrole cannot be stored.
CREATE SCHEMA stored_before;
CREATE VIEW placing AS SELECT 'stored_before'::regnamespace::text AS place, 'now'::regproc::text AS routine, 'abs(int)'::regprocedure::text AS overload;
ALTER SCHEMA stored_before RENAME TO stored_after;
TABLE placing;
CREATE VIEW owning AS SELECT '10'::regrole::text;

-- A view depends on the columns that it uses, also through another view, and on no others.
CREATE TABLE wide (a int, b int, c int);
INSERT INTO wide VALUES (1, 2, 3);
CREATE VIEW last_of_wide AS SELECT z FROM wide w(x, y, z);
CREATE VIEW over_last AS SELECT * FROM last_of_wide;
ALTER TABLE wide DROP b;
ALTER TABLE wide DROP c;
CREATE OR REPLACE VIEW last_of_wide AS SELECT c AS z, a FROM wide;
TABLE over_last;
ALTER TABLE wide DROP c CASCADE;
TABLE over_last;
