-- The forms of ALTER TABLE that check or rewrite rows.
CREATE TABLE trip (id int, code text, miles numeric(6,1) DEFAULT 1.5, note varchar(10), at timestamp) DISTRIBUTED BY (id);
INSERT INTO trip SELECT n, (n * 3)::text, n * 0.7, CASE WHEN n % 100 > 0 THEN 'n' || n END, timestamp '2025-01-01' + n * interval '1.2345 s'
FROM generate_series(1, 5000) n;
DELETE FROM trip WHERE id % 9 = 0;

ALTER TABLE trip ALTER note SET NOT NULL;
ALTER TABLE trip ALTER code SET NOT NULL;
INSERT INTO trip (id) VALUES (0);
ALTER TABLE trip ADD CHECK (miles < 3000);
ALTER TABLE trip ADD CONSTRAINT short CHECK (miles < 3000) NOT VALID;
INSERT INTO trip VALUES (0, '0', 4000);
SELECT conname, convalidated, pg_get_constraintdef(oid) LIKE '% NOT VALID' FROM pg_constraint WHERE conrelid = 'trip'::regclass;
ALTER TABLE trip VALIDATE CONSTRAINT short;
ALTER TABLE trip ADD CONSTRAINT short CHECK (id > 0);
ALTER TABLE trip ADD CHECK (length(note) < 6), ADD CHECK (id > 0);
ALTER TABLE trip ADD COLUMN required int NOT NULL;
ALTER TABLE trip ADD COLUMN positive int DEFAULT 0 CHECK (positive > 0);
ALTER TABLE trip ADD COLUMN positive int DEFAULT 7 CHECK (positive > 0);
ALTER TABLE trip ADD COLUMN drawn float8 DEFAULT random();
SELECT count(DISTINCT drawn) > 4000, sum(positive) FROM trip;
ALTER TABLE trip DROP COLUMN drawn;

-- Types. A check that is not valid is not applied to the old rows.
ALTER TABLE trip ALTER id TYPE bigint;
ALTER TABLE trip ALTER code TYPE int;
ALTER TABLE trip ALTER code TYPE int USING code::int + id, ALTER positive TYPE numeric(4,1), ALTER at TYPE timestamp(1);
ALTER TABLE trip ALTER code TYPE smallint USING code * 100;
ALTER TABLE trip ALTER code TYPE int USING nullif(code, 4);
ALTER TABLE trip ALTER code TYPE int USING (SELECT 1);
ALTER TABLE trip ALTER id TYPE bigint USING id - 1;
ALTER TABLE trip ALTER note TYPE varchar(3);
ALTER TABLE trip ALTER note TYPE varchar(40);
INSERT INTO trip (id, code, miles, note) VALUES (9, 1, 1, 'short');
ALTER TABLE trip ALTER note TYPE text;
ALTER TABLE trip ALTER miles TYPE date USING NULL;
ALTER TABLE trip ALTER nothing_like_it TYPE int;
SELECT * FROM trip WHERE id < 12 OR id > 4995 ORDER BY id;
SELECT count(*), sum(code), sum(miles), max(note), max(at) FROM trip;
DELETE FROM trip WHERE miles >= 3000;
ALTER TABLE trip VALIDATE CONSTRAINT short;
ALTER TABLE trip ALTER miles TYPE numeric(9,1);
INSERT INTO trip (id, code, miles) VALUES (18, 1, -12345678.9);
UPDATE trip SET miles = miles - 1000000 WHERE id % 2 = 0;
SELECT min(miles), sum(miles) FROM trip;
ALTER TABLE trip ALTER miles TYPE int;
INSERT INTO trip (id, code) VALUES (27, 1) RETURNING miles;
SELECT attname, format_type(atttypid, atttypmod), attnotnull, atthasmissing FROM pg_attribute
WHERE attrelid = 'trip'::regclass AND attnum > 0 AND NOT attisdropped ORDER BY attnum;
CREATE VIEW codes AS SELECT code FROM trip;
ALTER TABLE trip ALTER code TYPE bigint;

-- A new type may make keys equal.
CREATE TABLE rate (name text, r numeric(4,1) PRIMARY KEY);
INSERT INTO rate VALUES ('a', 1.1), ('b', 1.2), ('c', 2.6);
ALTER TABLE rate ALTER r TYPE int;
ALTER TABLE rate ALTER r TYPE int USING r * 10;
INSERT INTO rate VALUES ('d', 11);
SELECT name FROM rate WHERE r = 26;

-- All of it belongs to its transaction.
BEGIN;
INSERT INTO rate VALUES ('own', 50);
DELETE FROM rate WHERE r = 11;
SAVEPOINT s;
ALTER TABLE rate ALTER r TYPE text;
SELECT * FROM rate ORDER BY r;
ROLLBACK TO s;
ALTER TABLE rate ALTER r TYPE bigint USING r + 1;
INSERT INTO rate VALUES ('after', 60);
COMMIT;
SELECT * FROM rate ORDER BY r;
