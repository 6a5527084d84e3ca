-- Columns that are only carried are fetched for the rows that survive, and must be those rows' own.
CREATE TABLE events (id int, owner int, at int, note text, kind text, amount numeric(12,2), ratio float8) DISTRIBUTED BY (id);
INSERT INTO events SELECT n, n * 7 % 450, CASE WHEN n % 1000 > 0 THEN n * 7919 % 20011 END,
    CASE WHEN n % 9 > 0 THEN repeat(md5(n::text), 1 + n % 12) END, 'kind ' || n % 5, n * 0.25, n / 8.0
FROM generate_series(1, 20000) n;
CREATE TABLE owners (id int, region int, profile text) DISTRIBUTED BY (id);
INSERT INTO owners SELECT n, n % 7, repeat(md5('o' || n), 20) FROM generate_series(0, 399) n;
CREATE TABLE regions (id int, story text) DISTRIBUTED REPLICATED;
INSERT INTO regions SELECT n, repeat(md5('r' || n), 9000) FROM generate_series(0, 4) n;
DELETE FROM events WHERE id % 13 = 0;
ALTER TABLE events ADD COLUMN source text DEFAULT 'old';
INSERT INTO events VALUES (20001, 3, 20012, 'new', 'kind 9', 1, 1, 'new');

SELECT * FROM events ORDER BY at DESC, id LIMIT 30;
SELECT * FROM events ORDER BY at, id LIMIT 5 OFFSET 9000;
SELECT note AS a, note AS b, upper(kind), gp_segment_id IS NULL FROM (SELECT *, 0 AS gp_segment_id FROM events) e ORDER BY at, id LIMIT 3 OFFSET 50;
SELECT * FROM (SELECT DISTINCT ON (owner) * FROM events ORDER BY owner, at DESC, id) e ORDER BY ratio LIMIT 7 OFFSET 100;
SELECT count(*), sum(length(note)), min(note), max(source) FROM
    (SELECT *, row_number() OVER (PARTITION BY owner ORDER BY at, id) AS n FROM events) e WHERE n = 1;

-- These seeds force a fetch, each at another step of the plan.
SET ledgerline.exaggeration = 3;
SELECT e.*, o.* FROM events e LEFT JOIN owners o ON o.id = e.owner ORDER BY e.at, e.id LIMIT 40 OFFSET 500;
SET ledgerline.exaggeration = 9;
SELECT e.*, o.* FROM events e FULL JOIN owners o ON o.id = e.at ORDER BY o.region, e.at, e.id, o.id LIMIT 70;
-- One long value is repeated in many rows.
SELECT e.id, md5(r.story) FROM events e LEFT JOIN regions r ON r.id = e.owner % 6 WHERE e.id < 200 ORDER BY e.id LIMIT 90;
SET ledgerline.exaggeration = 12;
SELECT e.*, o.* FROM events e LEFT JOIN owners o ON o.id = e.owner ORDER BY e.at, e.id LIMIT 40 OFFSET 500;
SELECT id, md5(story) FROM (SELECT * FROM regions ORDER BY id DESC LIMIT 4 OFFSET 1) r ORDER BY id DESC;
SET ledgerline.exaggeration = 15;
SELECT e.*, o.* FROM events e LEFT JOIN owners o ON o.id = e.owner ORDER BY e.at, e.id LIMIT 40 OFFSET 500;
SET ledgerline.exaggeration = 0;

-- A transaction fetches its own rows, and a statement does not see the files that it is writing.
BEGIN;
UPDATE events SET note = 'changed' WHERE at > 20005;
INSERT INTO events SELECT id + 100000, owner, at, note, kind, amount, ratio, source FROM events ORDER BY at DESC NULLS LAST, id LIMIT 9;
SELECT * FROM events ORDER BY at DESC NULLS LAST, id LIMIT 20 OFFSET 2;
ROLLBACK;
