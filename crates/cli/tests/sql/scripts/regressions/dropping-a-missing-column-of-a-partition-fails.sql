-- DROP COLUMN IF EXISTS of a column that a partition lacks gave 42P16, so a script that runs it on every table stopped there.
-- Cause: the action was refused before its column was looked up.
CREATE TABLE scan (id int, day int) PARTITION BY LIST (day);
CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1);
ALTER TABLE scan_1 DROP COLUMN IF EXISTS weight;
ALTER TABLE scan_1 DROP COLUMN weight;
ALTER TABLE scan_1 RENAME weight TO kilos;
ALTER TABLE scan_1 DROP COLUMN IF EXISTS weight, DROP COLUMN IF EXISTS id;
ALTER TABLE scan_1 RENAME id TO number;
TABLE scan_1;
