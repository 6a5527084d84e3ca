-- The deferred check read the deleted integer as text, and failed with XX000.
CREATE TABLE shipper (id int PRIMARY KEY);
CREATE TABLE load (shipper int REFERENCES shipper INITIALLY DEFERRED);
INSERT INTO shipper VALUES (1), (2);
INSERT INTO load VALUES (1);
-- expect: 23503
DO $$ BEGIN
    DELETE FROM shipper WHERE id = 2;
    ALTER TABLE load ALTER CONSTRAINT load_shipper_fkey NOT ENFORCED;
    ALTER TABLE shipper ALTER id TYPE text;
    ALTER TABLE load ALTER shipper TYPE text;
    ALTER TABLE load ALTER CONSTRAINT load_shipper_fkey ENFORCED;
    SET CONSTRAINTS ALL IMMEDIATE;
    DELETE FROM shipper;
END $$;
