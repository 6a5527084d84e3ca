-- The deleted keys were recorded on the segments of the old distribution, and then looked for on those of the new one.
-- Several keys are tried, since for some the two segments are the same.
CREATE TABLE shipper (id int PRIMARY KEY, depot int) DISTRIBUTED BY (depot);
CREATE TABLE load (shipper int REFERENCES shipper INITIALLY DEFERRED);
INSERT INTO shipper SELECT i, i * 7 FROM generate_series(1, 20) i;
INSERT INTO load VALUES (NULL);
UPDATE load SET shipper = 2;
-- expect: 23503
DO $$ BEGIN DELETE FROM shipper WHERE id = 2; ALTER TABLE shipper SET DISTRIBUTED BY (id); END $$;
UPDATE load SET shipper = 3;
-- expect: 23503
DO $$ BEGIN DELETE FROM shipper WHERE id = 3; ALTER TABLE shipper SET DISTRIBUTED BY (id); END $$;
UPDATE load SET shipper = 4;
-- expect: 23503
DO $$ BEGIN DELETE FROM shipper WHERE id = 4; ALTER TABLE shipper SET DISTRIBUTED BY (id); END $$;
UPDATE load SET shipper = 5;
-- expect: 23503
DO $$ BEGIN DELETE FROM shipper WHERE id = 5; ALTER TABLE shipper SET DISTRIBUTED BY (id); END $$;
UPDATE load SET shipper = 6;
-- expect: 23503
DO $$ BEGIN DELETE FROM shipper WHERE id = 6; ALTER TABLE shipper SET DISTRIBUTED BY (id); END $$;
