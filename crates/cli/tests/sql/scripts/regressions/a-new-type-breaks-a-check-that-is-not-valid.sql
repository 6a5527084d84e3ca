-- ALTER COLUMN ... TYPE accepts a type for which a NOT VALID check has no meaning. Then every INSERT fails, and so does restoring a dump.
-- Cause: a check was bound for the new type only in order to test the rows.
CREATE FUNCTION is_light(int) RETURNS bool LANGUAGE sql AS 'SELECT $1 < 100';
CREATE TABLE parcel (id int, weight int, height int);
INSERT INTO parcel VALUES (1, -1, 500);
ALTER TABLE parcel ADD CONSTRAINT positive CHECK (weight > 0) NOT VALID, ADD CHECK (is_light(height)) NOT VALID;
ALTER TABLE parcel ALTER weight TYPE text;
ALTER TABLE parcel ALTER height TYPE text;
INSERT INTO parcel VALUES (2, '5', '5');
ALTER TABLE parcel ALTER weight TYPE numeric, ALTER height TYPE smallint;
INSERT INTO parcel VALUES (3, 0, 5);
INSERT INTO parcel VALUES (3, 5, 500);
ALTER TABLE parcel ALTER weight TYPE text, DROP CONSTRAINT positive;
TABLE parcel;

CREATE TABLE scan (day int, weight int) PARTITION BY LIST (day);
CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1);
ALTER TABLE scan_1 ADD CHECK (weight + 1 > 0) NOT VALID;
ALTER TABLE scan ALTER weight TYPE text;
INSERT INTO scan VALUES (1, '5');
TABLE scan;
