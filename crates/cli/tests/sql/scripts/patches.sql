-- An UPDATE gives the same rows whether it patches a file or moves rows out of it.
SET ledgerline.force_encodings = on;
SET ledgerline.file_rows = 5000;
CREATE TABLE parcel (id integer NOT NULL, depot text NOT NULL, weight numeric(9,2) CHECK (weight < id + 100), note text, code uuid, score float8) DISTRIBUTED BY (id);
INSERT INTO parcel SELECT n, 'D' || n % 11, n * 0.25, nullif(repeat(md5(n::text), n % 4), ''), md5(n::text)::uuid, n / 8.0 FROM generate_series(1, 40000) n;
CREATE INDEX ON parcel (depot);
CREATE VIEW digest AS SELECT count(*) AS n, sum(id * length(depot)) AS depots, sum(weight) AS weight, sum(id % 97 * length(note)) AS notes, count(code) AS codes, min(score) AS least, max(score) AS most FROM parcel;
DELETE FROM parcel WHERE id % 13 = 0;
UPDATE parcel SET weight = weight + 1 WHERE id % 3 = 0;
SELECT * FROM digest;
UPDATE parcel SET note = upper(note) || id, depot = 'moved' WHERE id % 5 = 0;
UPDATE parcel SET score = -id, code = NULL WHERE id IN (7, 39999) RETURNING id, depot, weight, note, code, score;
SELECT * FROM digest;
SELECT count(*), min(id), max(note) FROM parcel WHERE depot = 'moved';
SELECT id FROM parcel WHERE score < 0 OR code = md5('77')::uuid ORDER BY id;
UPDATE parcel SET weight = 200 WHERE id < 500;
UPDATE parcel SET depot = NULL WHERE id = 8;
-- A column that the files lack, and one that only they have.
ALTER TABLE parcel ADD COLUMN state text DEFAULT 'new';
ALTER TABLE parcel ADD COLUMN spare integer;
ALTER TABLE parcel DROP COLUMN spare;
UPDATE parcel SET state = 'seen' WHERE id % 2 = 0;
SELECT state, count(*), sum(id) FROM parcel GROUP BY state ORDER BY state;
BEGIN;
INSERT INTO parcel (id, depot) SELECT n, 'late' FROM generate_series(40001, 40100) n;
UPDATE parcel SET weight = 1 WHERE id % 2 = 1;
DELETE FROM parcel WHERE id % 17 = 0;
SAVEPOINT before;
UPDATE parcel SET weight = 2, note = NULL;
SELECT * FROM digest;
ROLLBACK TO before;
UPDATE parcel p SET score = other.weight FROM parcel other WHERE other.id = p.id + 1 AND p.id % 7 = 0;
COMMIT;
SELECT * FROM digest;
-- The value is computed on the coordinator.
UPDATE parcel SET note = format_type(23, id - id - 1) WHERE id % 1000 = 1;
-- These would make a block too large.
UPDATE parcel SET note = repeat('x', 20000) WHERE id < 3000;
SELECT * FROM digest;
VACUUM parcel;
SELECT * FROM digest;
SELECT * FROM parcel WHERE id BETWEEN 3000 AND 3010 ORDER BY id;
