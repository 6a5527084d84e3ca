-- Dropping a key with CASCADE leaves the foreign keys that refer to it. TRUNCATE ... CASCADE then empties tables that PostgreSQL
-- leaves alone, a DELETE is refused for an action that is gone, and the foreign key cannot be added again.
-- Cause: only the CASCADE of a table or a column reached foreign keys.
CREATE TABLE shipper (id int PRIMARY KEY, code int, parent int REFERENCES shipper) DISTRIBUTED REPLICATED;
CREATE UNIQUE INDEX older ON shipper (code);
CREATE UNIQUE INDEX newer ON shipper (code);
CREATE TABLE load (shipper int REFERENCES shipper ON DELETE CASCADE);
CREATE TABLE invoice (code int REFERENCES shipper (code));
CREATE VIEW foreign_keys AS SELECT conname FROM pg_constraint WHERE contype = 'f' AND conparentid = 0;
INSERT INTO shipper VALUES (1, 10), (2, 20);
INSERT INTO load VALUES (1), (2);
INSERT INTO invoice VALUES (20);

BEGIN;
ALTER TABLE shipper DROP CONSTRAINT shipper_pkey CASCADE, ADD PRIMARY KEY (id);
TABLE foreign_keys;
ALTER TABLE load ADD CONSTRAINT load_shipper_fkey FOREIGN KEY (shipper) REFERENCES shipper;
ROLLBACK;
TABLE foreign_keys;

ALTER TABLE shipper DROP CONSTRAINT shipper_pkey CASCADE;
DELETE FROM shipper WHERE id = 1;
DROP INDEX newer CASCADE;
TABLE foreign_keys;
DROP INDEX older CASCADE;
TRUNCATE shipper CASCADE;
TABLE load;
TABLE invoice;

CREATE TABLE scan (id int, day int, PRIMARY KEY (id, day)) PARTITION BY LIST (day);
CREATE TABLE scan_1 PARTITION OF scan FOR VALUES IN (1);
CREATE TABLE note (id int, day int, FOREIGN KEY (day, id) REFERENCES scan (day, id), FOREIGN KEY (id, day) REFERENCES scan_1);
ALTER TABLE scan DROP CONSTRAINT scan_pkey CASCADE;
TABLE foreign_keys;

-- The older foreign key relies on the unique key, and the newer one on the primary key.
CREATE TABLE dock (id int UNIQUE);
CREATE TABLE berth (dock int REFERENCES dock (id));
ALTER TABLE dock ADD PRIMARY KEY (id);
CREATE TABLE crane (dock int REFERENCES dock);
ALTER TABLE dock DROP CONSTRAINT dock_id_key CASCADE;
TABLE foreign_keys;
ALTER TABLE dock DROP CONSTRAINT dock_pkey CASCADE;
TABLE foreign_keys;

-- These cannot have meant the primary key: one has the columns in another order, and the other's is deferrable.
CREATE TABLE quay (port int, number int, UNIQUE (port, number)) DISTRIBUTED BY (port);
ALTER TABLE quay ADD PRIMARY KEY (port, number);
CREATE TABLE mooring (port int, number int, FOREIGN KEY (number, port) REFERENCES quay (number, port));
ALTER TABLE quay DROP CONSTRAINT quay_port_number_key CASCADE;
CREATE TABLE pier (id int UNIQUE);
ALTER TABLE pier ADD PRIMARY KEY (id) DEFERRABLE;
CREATE TABLE bollard (pier int REFERENCES pier (id));
ALTER TABLE pier DROP CONSTRAINT pier_id_key CASCADE;
SELECT conname FROM pg_constraint WHERE conrelid IN ('mooring'::regclass, 'bollard'::regclass);
