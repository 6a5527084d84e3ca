-- Every way of writing must find the key that it refers to.
CREATE TABLE shipper (id int PRIMARY KEY, code text UNIQUE, name text);
CREATE TABLE load (id int PRIMARY KEY, shipper bigint REFERENCES shipper, note text);
INSERT INTO shipper SELECT i, 'c' || i FROM generate_series(1, 9) i;
INSERT INTO load VALUES (1, 1), (2, 2), (3, NULL) RETURNING *;
INSERT INTO load VALUES (4, 99);
INSERT INTO load SELECT i, i FROM generate_series(5, 10) i;
UPDATE load SET shipper = 99 WHERE id = 1;
INSERT INTO load VALUES (1, 1) ON CONFLICT (id) DO UPDATE SET shipper = 99;
INSERT INTO load VALUES (1, 99) ON CONFLICT DO NOTHING;
MERGE INTO load USING (VALUES (7)) s (i) ON id = i WHEN NOT MATCHED THEN INSERT VALUES (i, 99);
WITH new AS (INSERT INTO load VALUES (8, 20)) INSERT INTO shipper VALUES (20);
CREATE FUNCTION book(who int) RETURNS text LANGUAGE plpgsql AS $$
BEGIN INSERT INTO load VALUES (100 + who, who); RETURN 'booked';
EXCEPTION WHEN foreign_key_violation THEN RETURN 'unknown'; END $$;
SELECT book(3), book(98);

-- NO ACTION lets a key go only if nothing refers to it, or another row takes it.
DELETE FROM shipper WHERE id = 1;
UPDATE shipper SET id = 30 WHERE id = 2;
UPDATE shipper SET id = id, name = 'same';
DELETE FROM shipper WHERE id = 9 RETURNING *;
UPDATE shipper SET id = 80 WHERE id = 8 RETURNING *;
WITH gone AS (DELETE FROM shipper RETURNING *) INSERT INTO shipper TABLE gone;
WITH gone AS (DELETE FROM load WHERE shipper = 20) DELETE FROM shipper WHERE id = 20;
CREATE TABLE contract (code text REFERENCES shipper (code) ON DELETE RESTRICT ON UPDATE RESTRICT) DISTRIBUTED REPLICATED;
INSERT INTO contract VALUES ('c5');
WITH gone AS (DELETE FROM shipper WHERE id = 5 RETURNING *) INSERT INTO shipper TABLE gone;
UPDATE shipper SET code = 'x' WHERE id = 5;
UPDATE shipper SET code = 'c5' WHERE id = 5;
SELECT * FROM load ORDER BY id;

-- Definitions cannot break it.
TRUNCATE shipper;
TRUNCATE shipper, load;
ALTER TABLE shipper DROP CONSTRAINT shipper_pkey;
ALTER TABLE shipper ALTER id TYPE bigint USING id + 1000;
ALTER TABLE load ALTER shipper TYPE int USING shipper + 1000;
ALTER TABLE load ALTER shipper TYPE text;
ALTER TABLE shipper ALTER code TYPE int USING id;
BEGIN;
DELETE FROM shipper WHERE id = 7;
ALTER TABLE shipper ALTER id TYPE bigint;
DELETE FROM shipper WHERE id = 6;
COMMIT;
CREATE TABLE bad (name text REFERENCES shipper (name));
CREATE TABLE bad (n numeric REFERENCES shipper);
CREATE TABLE bad (day date REFERENCES shipper);
CREATE TABLE bad (id int UNIQUE DEFERRABLE, other int REFERENCES bad (id));
CREATE TABLE late (id int, other int);
ALTER TABLE late ADD FOREIGN KEY (other) REFERENCES late (id), ADD UNIQUE (id);

-- NOT VALID excuses the rows that were there, for as long as their values stay.
CREATE TABLE stray (id int, shipper int, n int);
INSERT INTO stray VALUES (1, 99), (2, 1);
ALTER TABLE stray ADD FOREIGN KEY (shipper) REFERENCES shipper;
ALTER TABLE stray ADD CONSTRAINT known FOREIGN KEY (shipper) REFERENCES shipper NOT VALID;
UPDATE stray SET shipper = shipper + 0, n = 1;
INSERT INTO stray VALUES (3, 99);
INSERT INTO stray VALUES (5, 2), (4, NULL), (3, 1) RETURNING id;
UPDATE stray SET shipper = 98 WHERE id = 1;
ALTER TABLE stray VALIDATE CONSTRAINT known;
DELETE FROM stray WHERE id = 1;
ALTER TABLE stray VALIDATE CONSTRAINT known;

-- Actions, by every way of writing.
CREATE TABLE parent (id int PRIMARY KEY, name text);
CREATE TABLE child (
    id int PRIMARY KEY, follows int REFERENCES parent ON DELETE CASCADE ON UPDATE CASCADE,
    forgets int REFERENCES parent ON DELETE SET NULL ON UPDATE SET NULL,
    resets int DEFAULT 6 REFERENCES parent ON DELETE SET DEFAULT ON UPDATE SET DEFAULT
);
CREATE TABLE grandchild (child int NOT NULL REFERENCES child ON DELETE CASCADE ON UPDATE SET NULL) DISTRIBUTED REPLICATED;
CREATE VIEW family AS SELECT * FROM child FULL JOIN grandchild ON id = grandchild.child;
INSERT INTO parent SELECT generate_series(1, 6);
INSERT INTO child VALUES (1, 1, 2, 3), (2, 2, 3, 1), (3, 3, 1, 2), (4, 4, 4, 4);
INSERT INTO grandchild SELECT id FROM child;
BEGIN;
DELETE FROM parent WHERE id = 1 RETURNING id;
TABLE family;
ROLLBACK;
BEGIN;
UPDATE parent SET id = id + 10 WHERE id < 5;
TABLE family;
ROLLBACK;
BEGIN;
MERGE INTO parent USING (VALUES (1), (2), (9)) s (i) ON id = i
WHEN MATCHED AND i = 1 THEN DELETE WHEN MATCHED THEN UPDATE SET id = 20 WHEN NOT MATCHED THEN INSERT VALUES (i);
TABLE family;
ROLLBACK;
BEGIN;
INSERT INTO parent VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 70;
TABLE family;
ROLLBACK;
BEGIN;
WITH gone AS (DELETE FROM parent WHERE id < 3 RETURNING *) INSERT INTO parent TABLE gone;
TABLE family;
ROLLBACK;
DELETE FROM parent WHERE id IN (1, 6);
UPDATE child SET id = 9 WHERE id = 1;
DELETE FROM parent WHERE id = 4;
TABLE family;

-- Self-references and cycles.
CREATE TABLE staff (id int PRIMARY KEY, boss int REFERENCES staff ON DELETE CASCADE ON UPDATE CASCADE) DISTRIBUTED REPLICATED;
INSERT INTO staff SELECT i, greatest(i / 2, 1) FROM generate_series(20, 1, -1) i;
UPDATE staff SET id = id + 100 WHERE id % 2 = 1;
DELETE FROM staff WHERE id = 2;
TABLE staff;
CREATE TABLE hen (id int PRIMARY KEY, egg int);
CREATE TABLE egg (id int PRIMARY KEY, hen int REFERENCES hen ON DELETE CASCADE) DISTRIBUTED RANDOMLY;
ALTER TABLE hen ADD CONSTRAINT hatched FOREIGN KEY (egg) REFERENCES egg ON DELETE CASCADE DEFERRABLE INITIALLY DEFERRED;
BEGIN;
INSERT INTO hen VALUES (1, 2), (2, 1), (3, 3);
SAVEPOINT s;
SET CONSTRAINTS hatched IMMEDIATE;
ROLLBACK TO s;
INSERT INTO egg VALUES (1, 1), (2, 2), (3, 3);
SET CONSTRAINTS ALL IMMEDIATE;
SET CONSTRAINTS ALL DEFERRED;
COMMIT;
DELETE FROM hen WHERE id = 1;
SELECT * FROM hen, egg;
BEGIN;
INSERT INTO hen VALUES (5, 5);
COMMIT;

-- A deferred key may be gone for a while.
ALTER TABLE load ALTER CONSTRAINT load_shipper_fkey DEFERRABLE INITIALLY DEFERRED;
BEGIN;
DELETE FROM shipper WHERE id = 3;
INSERT INTO shipper VALUES (3);
COMMIT;
BEGIN;
DELETE FROM shipper WHERE id = 3;
DELETE FROM shipper WHERE id = 4;
COMMIT;
BEGIN;
SAVEPOINT s;
DELETE FROM shipper WHERE id = 3;
ROLLBACK TO s;
DELETE FROM shipper WHERE id = 4;
COMMIT;
SELECT id FROM shipper;

-- Several columns, and partitions on both sides.
CREATE TABLE trip (day int, n int, PRIMARY KEY (day, n)) PARTITION BY LIST (day);
CREATE TABLE trip_1 PARTITION OF trip FOR VALUES IN (1);
CREATE TABLE trip_2 PARTITION OF trip FOR VALUES IN (2);
CREATE TABLE stop (n int, day int, FOREIGN KEY (n, day) REFERENCES trip (n, day) ON UPDATE CASCADE ON DELETE SET NULL (n)) PARTITION BY LIST (day);
CREATE TABLE stop_1 PARTITION OF stop FOR VALUES IN (1);
CREATE TABLE fare (day int, n int, FOREIGN KEY (day, n) REFERENCES trip MATCH FULL);
INSERT INTO trip VALUES (1, 5), (1, 6), (2, 7);
INSERT INTO stop VALUES (5, 1), (6, 1), (NULL, 1);
INSERT INTO stop_1 VALUES (7, 1);
INSERT INTO fare VALUES (1, NULL);
INSERT INTO fare VALUES (NULL, NULL);
CREATE TABLE stop_2 (day int, n int);
INSERT INTO stop_2 VALUES (2, 8);
ALTER TABLE stop ATTACH PARTITION stop_2 FOR VALUES IN (2);
UPDATE stop_2 SET n = 7;
ALTER TABLE stop ATTACH PARTITION stop_2 FOR VALUES IN (2);
UPDATE trip SET day = 2 WHERE n = 5;
DELETE FROM trip_1 WHERE n = 6;
SELECT tableoid::regclass::text, * FROM stop;
ALTER TABLE trip DETACH PARTITION trip_2;
DROP TABLE trip_2;
TRUNCATE trip_2;
ALTER TABLE trip DETACH PARTITION trip_1;
INSERT INTO trip_1 VALUES (1, 1);
INSERT INTO stop VALUES (1, 1);
ALTER TABLE stop DETACH PARTITION stop_1;
INSERT INTO stop_1 VALUES (1, 1);

CREATE TEMPORARY TABLE draft (id int PRIMARY KEY, above int REFERENCES draft ON DELETE CASCADE);
INSERT INTO draft VALUES (1, NULL), (2, 1), (3, NULL);
DELETE FROM draft WHERE id = 1;
SELECT count(*) FROM draft;

CREATE TABLE repeated (id int PRIMARY KEY, above int REFERENCES repeated ON DELETE SET NULL (above, above));
SELECT pg_get_constraintdef(oid) FROM pg_constraint WHERE conrelid = 'repeated'::regclass AND contype = 'f';

-- SET DEFAULT fails at once if the default is the key that goes, though the foreign key is deferred.
CREATE TABLE fallback (id int PRIMARY KEY);
CREATE TABLE falls_back (id int DEFAULT 1 REFERENCES fallback ON DELETE SET DEFAULT DEFERRABLE INITIALLY DEFERRED);
INSERT INTO fallback VALUES (1), (2), (3);
INSERT INTO falls_back VALUES (1), (2), (3);
BEGIN;
DELETE FROM fallback WHERE id = 1;
INSERT INTO fallback VALUES (1);
COMMIT;
BEGIN;
MERGE INTO fallback USING (VALUES (1), (2)) s (i) ON id = i WHEN MATCHED AND i = 2 THEN DELETE WHEN MATCHED THEN UPDATE SET id = 9;
INSERT INTO fallback VALUES (1);
COMMIT;
TABLE falls_back;
