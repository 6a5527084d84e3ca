-- After ALTER COLUMN ... TYPE, a check is read as it was written, for the new type. PostgreSQL keeps the casts that the old type implied.
-- So other rows pass it, and some changes of type are refused.
-- Cause: a stored check has only the casts that were written.
CREATE TABLE parcel (id int, weight numeric CHECK (weight / 2 <= 2));
ALTER TABLE parcel ALTER weight TYPE int;
INSERT INTO parcel VALUES (1, 5);
CREATE TABLE crate (id int, weight numeric CHECK (weight <= '9.5'));
ALTER TABLE crate ALTER weight TYPE int;
CREATE TABLE dock (id int, code varchar(5) CHECK (code < '5'));
ALTER TABLE dock ALTER code TYPE int USING code::int;
INSERT INTO dock VALUES (1, 10);
INSERT INTO dock VALUES (2, 6);

-- No cast lies between integers, so a widened column is not held to its old range.
CREATE TABLE pallet (id int, weight int CHECK (weight * 2 > 0 AND weight NOT IN (1, 2)));
ALTER TABLE pallet ALTER weight TYPE bigint;
INSERT INTO pallet VALUES (1, 5000000000);

-- Each change starts from what the last one left, and a user's function stays the same one.
CREATE FUNCTION is_light(numeric) RETURNS bool LANGUAGE sql AS 'SELECT $1 < 100';
CREATE TABLE truck (id int, weight numeric CHECK (is_light(weight) AND coalesce(weight, 0) / 2 NOT BETWEEN 1 AND 2));
ALTER TABLE truck ALTER weight TYPE int;
ALTER TABLE truck ALTER weight TYPE text;
INSERT INTO truck VALUES (1, '5');
INSERT INTO truck VALUES (2, '4');
INSERT INTO truck VALUES (3, '500');

-- A partition's own check, one that is NOT VALID, and the copy that bears a comment.
CREATE TABLE scan (day int, code varchar(5), weight numeric CONSTRAINT light CHECK (weight / 2 <= 2)) PARTITION BY LIST (day);
CREATE TABLE scan_1 PARTITION OF scan (CHECK (code IN ('1', '2', 'none'))) FOR VALUES IN (1);
ALTER TABLE scan_1 ADD CONSTRAINT given CHECK (code <> '') NOT VALID;
COMMENT ON CONSTRAINT light ON scan_1 IS 'By hand';
ALTER TABLE scan ALTER code TYPE int USING code::int, ALTER weight TYPE int, ADD CHECK (weight / 2 <> 1);
INSERT INTO scan VALUES (1, 1, 5);
INSERT INTO scan VALUES (1, 1, 3);
INSERT INTO scan VALUES (1, 3, 4);
INSERT INTO scan VALUES (1, 2, 4);
ALTER TABLE scan DROP CONSTRAINT light;
INSERT INTO scan VALUES (1, 1, 5);

-- A check whose casts are the same for both types still matches one that is written alike.
CREATE TABLE fare (day int, price numeric(6, 2) CONSTRAINT paid CHECK (price > 0)) PARTITION BY LIST (day);
ALTER TABLE fare ALTER price TYPE numeric(9, 2);
CREATE TABLE fare_1 (day int, price numeric(9, 2) CONSTRAINT paid CHECK (price > 0));
ALTER TABLE fare ATTACH PARTITION fare_1 FOR VALUES IN (1);

-- The rows that are there are held to the check with its casts.
CREATE TABLE sack (id int, weight numeric CHECK (weight / 2 <= 2.4));
INSERT INTO sack VALUES (1, 4.6);
ALTER TABLE sack ALTER weight TYPE int;
