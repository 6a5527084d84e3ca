-- If a primary key repeats the columns of an older unique key, a later foreign key outlives the CASCADE of either. PostgreSQL drops it with one.
-- Cause: that is the primary key if REFERENCES named no columns, and else the older key. The catalog does not keep which was written.
CREATE TABLE dock (id int UNIQUE);
ALTER TABLE dock ADD PRIMARY KEY (id);
CREATE TABLE berth (dock int REFERENCES dock (id));
CREATE TABLE crane (dock int REFERENCES dock);
BEGIN;
ALTER TABLE dock DROP CONSTRAINT dock_id_key CASCADE;
SELECT conname FROM pg_constraint WHERE contype = 'f';
ROLLBACK;
ALTER TABLE dock DROP CONSTRAINT dock_pkey CASCADE;
SELECT conname FROM pg_constraint WHERE contype = 'f';
