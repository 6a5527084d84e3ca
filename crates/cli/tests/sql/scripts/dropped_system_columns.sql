-- A system column exists, and cannot be dropped.
CREATE TABLE trips (id int, day int) PARTITION BY RANGE (day);
CREATE TABLE early PARTITION OF trips FOR VALUES FROM (0) TO (10);
CREATE TABLE stops (id int, name text);
ALTER TABLE early DROP COLUMN IF EXISTS ctid;
ALTER TABLE early DROP COLUMN tableoid;
ALTER TABLE early DROP COLUMN IF EXISTS absent;
ALTER TABLE trips DROP COLUMN IF EXISTS xmin;
ALTER TABLE stops DROP COLUMN IF EXISTS ctid;
ALTER TABLE stops DROP COLUMN cmax;
ALTER TABLE stops DROP COLUMN IF EXISTS oid;
