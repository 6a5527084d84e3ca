-- A top-N and an aggregate may decide by zones only what zones prove.
CREATE TABLE readings (id int, at int, label text, level float8, huge numeric(30,0), price numeric, gap int) DISTRIBUTED BY (id);
INSERT INTO readings SELECT n, n / 50, 'same prefix ' || 100000 - n, CASE WHEN n = 7 THEN '-0' ELSE n / 4.0::float8 END,
    n * 1e20, n / 100 + (n % 100) * 0.01, CASE WHEN n % 20000 > 0 THEN n END FROM generate_series(1, 60000) n;
INSERT INTO readings VALUES (60001, NULL, NULL, 'NaN', NULL, NULL, NULL);
ALTER TABLE readings ADD COLUMN added int DEFAULT 5;
ALTER TABLE readings ADD COLUMN absent int;
INSERT INTO readings VALUES (60002, -1, 'a', 3, 4, 5, 6, 7, NULL);

SELECT count(*), count(gap), count(label), count(absent), min(at), max(at), min(added), max(added), max(absent) FROM readings;
SELECT min(label), max(label) FROM readings;
SELECT min(level)::text, max(level) FROM readings;
SELECT min(huge), max(huge) FROM readings;
SELECT min(price), max(price) FROM readings;
SELECT count(*), min(id), max(gap) FROM readings WHERE at BETWEEN 100 AND 1100;
SELECT count(*), min(id) FROM readings WHERE at > 5000;

-- Rows that tie in the first key, or only in its order key, are told apart by the sort.
SELECT id FROM readings ORDER BY at DESC NULLS LAST, id LIMIT 5 OFFSET 20;
SELECT id FROM readings ORDER BY label, id LIMIT 5;
SELECT id FROM readings ORDER BY price DESC, id LIMIT 5;
SELECT id FROM readings ORDER BY huge DESC, id LIMIT 5;
SELECT id FROM readings ORDER BY gap NULLS FIRST, id LIMIT 7;
SELECT id FROM readings ORDER BY gap, id LIMIT 3 OFFSET 59997;
SELECT id FROM readings ORDER BY level DESC, id LIMIT 3;
SELECT id FROM readings ORDER BY added DESC, id DESC LIMIT 3;

-- The bound comes from the rows that reach the sort, and not from those that a join drops or extends with NULLs.
CREATE TABLE moments (at int) DISTRIBUTED REPLICATED;
INSERT INTO moments VALUES (3), (3), (400), (700), (5000);
SELECT r.id FROM readings r JOIN moments m ON m.at + 0 = r.at % 1000 ORDER BY r.id DESC LIMIT 60;
SELECT r.id, m.at FROM moments m LEFT JOIN readings r ON m.at = r.at ORDER BY r.id DESC LIMIT 3;
SELECT id FROM readings r WHERE NOT EXISTS (SELECT FROM moments m WHERE r.at > m.at) ORDER BY id DESC LIMIT 5;

-- Deleted rows are still in their zones.
DELETE FROM readings WHERE id <= 30 OR id BETWEEN 59900 AND 60002;
SELECT count(*) FROM readings;
SELECT count(*), count(gap), min(id), max(id), max(at) FROM readings;
SELECT id FROM readings ORDER BY id DESC LIMIT 3;
SELECT id FROM readings WHERE id % 1000 = 1 ORDER BY at, id LIMIT 30;
