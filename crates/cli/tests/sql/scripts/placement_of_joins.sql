-- Joins, groupings and writes whose answer depends on where the planner puts their rows.
CREATE TABLE hashed (a integer, b integer) DISTRIBUTED BY (a);
CREATE TABLE wide (a bigint, b numeric(6,1)) DISTRIBUTED BY (a);
CREATE TABLE copied (a integer, b integer) DISTRIBUTED REPLICATED;
CREATE TABLE strewn (a integer, b integer) DISTRIBUTED RANDOMLY;
INSERT INTO hashed SELECT nullif(i % 50, 7), CASE WHEN i % 3 = 0 THEN 1 WHEN i % 3 = 1 THEN i % 40 END FROM generate_series(1, 12000) g(i);
INSERT INTO wide SELECT i, i % 9 FROM generate_series(20, 80) g(i);
INSERT INTO copied SELECT nullif(i, 3), i % 4 FROM generate_series(1, 60) g(i);
INSERT INTO strewn SELECT i % 45, nullif(i % 5, 0) FROM generate_series(1, 90) g(i);

-- A filter above a full join is not a filter on its input.
SELECT c.a, w.a FROM copied c FULL JOIN wide w ON w.a = c.a WHERE c.a IS NULL;
-- An ON clause may compare the preserved side with a constant.
SELECT c.a, w.b FROM copied c LEFT JOIN wide w ON w.a = c.a AND c.b = 2;
-- NULL-extended keys lie on every segment, and are one group.
SELECT w.a, count(*) FROM hashed h LEFT JOIN wide w ON w.a = h.a GROUP BY w.a;
SELECT h.a, count(*) FROM hashed h FULL JOIN wide w ON w.a = h.a GROUP BY h.a;
-- A preserved row comes out once, however many segments have it.
SELECT c.a, count(s.a) FROM copied c LEFT JOIN strewn s ON s.a = c.a GROUP BY c.a;
SELECT c.a FROM copied c WHERE EXISTS (SELECT FROM hashed h WHERE h.b = c.a);
-- The one NULL is on one segment.
SELECT count(*) FROM wide WHERE a NOT IN (SELECT a FROM hashed);
-- Hot keys: 1 and NULL.
SET ledgerline.broadcast = off;
SELECT h.b, count(*), sum(h.a * s.b) FROM hashed h LEFT JOIN strewn s ON s.a = h.b GROUP BY h.b;
SELECT s.a, count(h.a) FROM hashed h RIGHT JOIN strewn s ON s.a = h.b GROUP BY s.a;
SELECT count(*) FROM hashed h JOIN strewn s ON s.b IS NOT DISTINCT FROM h.b;
RESET ledgerline.broadcast;
-- Aggregating early: repeated rows, dropped rows, no rows, and an argument that fails on dropped rows.
SELECT s.b, count(*), count(h.b), sum(h.b), min(h.b) FROM hashed h JOIN strewn s ON s.a = h.a GROUP BY s.b;
SELECT count(*), sum(h.b) FROM hashed h JOIN strewn s ON s.a = h.a AND s.b > 100;
SELECT w.b, sum(1000 / h.a) FROM hashed h JOIN wide w ON w.a = h.a GROUP BY w.b;
SELECT 'k' || b % 7, count(*) FROM hashed GROUP BY 1;
-- Every segment must see the same few rows, and the same random numbers.
SELECT count(DISTINCT c.a) FROM strewn s JOIN (SELECT a FROM copied WHERE a BETWEEN 10 AND 40 LIMIT 5) c ON c.a > s.b;
SELECT count(DISTINCT c.r) FROM hashed h CROSS JOIN (SELECT random() AS r FROM copied WHERE a = 1) c;
SELECT count(*) FROM (SELECT a FROM wide UNION ALL SELECT a FROM copied UNION ALL SELECT max(a) FROM strewn) u;
SELECT b, a FROM (SELECT b, a, dense_rank() OVER (PARTITION BY b ORDER BY a) AS r FROM hashed) t WHERE r <= 2;
-- Grouping sets and several DISTINCT aggregates, also of nothing.
SELECT a, b, count(*), count(DISTINCT a) FROM strewn WHERE a < 0 GROUP BY ROLLUP (a, b);
SELECT count(DISTINCT a), sum(DISTINCT b), count(*) FROM hashed WHERE a > 1000;
-- Each copy changes in the same way, and each row is counted once.
UPDATE copied c SET b = 9 FROM strewn s WHERE s.a = c.a;
SELECT c.b, count(*) FROM hashed h JOIN copied c ON c.a = h.a GROUP BY c.b;
DELETE FROM hashed h USING wide w WHERE w.a = h.b;
UPDATE hashed SET a = a + 1 WHERE a = 19;
SELECT h.a, count(*) FROM hashed h JOIN wide w ON w.a = h.a GROUP BY h.a;

-- A table that is probed often is laid out by key, and its narrow columns are held in a byte or two.
CREATE TABLE often_built (k int, kind text, size int, big bigint, rate float8) DISTRIBUTED REPLICATED;
CREATE TABLE often_probing (k int) DISTRIBUTED RANDOMLY;
INSERT INTO often_built
SELECT i * 7 % 10000, nullif('kind ' || i % 300, 'kind 4'), nullif(2147483647 - i % 200, 2147483640), -9223372036854775807 + i, i FROM generate_series(0, 9999) g(i);
INSERT INTO often_built VALUES (NULL, NULL, NULL, NULL, NULL);
INSERT INTO often_probing SELECT nullif(i % 10100 - 50, 9) FROM generate_series(1, 400000) g(i);
SELECT count(*), count(kind), sum(length(kind) * p.k), sum(size::numeric * p.k), sum(big), sum(rate) FROM often_probing p JOIN often_built b ON b.k = p.k;
SELECT count(*), count(kind), sum(size::numeric * p.k), sum(big), sum(rate) FROM often_probing p LEFT JOIN often_built b ON b.k = p.k AND b.rate <> 77;
SELECT count(*), count(kind), sum(size::numeric * p.k), sum(big), sum(rate) FROM often_probing p JOIN often_built b ON b.k * 9 = p.k;
SELECT count(*), count(kind), sum(size::numeric * p.k), sum(big), sum(rate) FROM often_probing p JOIN often_built b ON b.k / 6 = p.k / 6 AND b.k <> p.k;

-- Text keys with few values are matched by their numbers, although each side numbers them in its own way.
CREATE TABLE coded_rate (day int, unit text, rate int) DISTRIBUTED BY (rate);
CREATE TABLE coded_line (id int, day int, unit text) DISTRIBUTED BY (id);
INSERT INTO coded_rate SELECT i / 7, 'unit ' || 9 - i % 7, i FROM generate_series(1, 7000) g(i);
INSERT INTO coded_line SELECT i, i % 1100, 'unit ' || i % 9 FROM generate_series(1, 90000) g(i);
SELECT l.unit, count(*), sum(rate) FROM coded_line l LEFT JOIN coded_rate r ON r.day = l.day AND r.unit = l.unit GROUP BY 1 ORDER BY 1;
SELECT l.unit, count(*), sum(rate) FROM coded_line l LEFT JOIN coded_rate r ON r.day = 3 AND r.unit = l.unit GROUP BY 1 ORDER BY 1;
