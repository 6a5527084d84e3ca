-- A CASCADE on one action of an ALTER TABLE lets its other actions drop views and defaults too, where PostgreSQL gives 2BP01.
-- Cause: the views that group by a key, and the users of a column's sequence, were dropped if any action said CASCADE.
CREATE TABLE parcel (id int PRIMARY KEY, weight int CONSTRAINT positive CHECK (weight > 0), spare int, ticket serial, tag serial);
CREATE VIEW weights AS SELECT weight FROM parcel GROUP BY id;
CREATE TABLE claim (note text, ticket int DEFAULT nextval('parcel_ticket_seq'), tag int DEFAULT nextval('parcel_tag_seq'));
ALTER TABLE parcel DROP CONSTRAINT positive CASCADE, DROP CONSTRAINT parcel_pkey;
ALTER TABLE parcel DROP spare CASCADE, DROP CONSTRAINT parcel_pkey;
TABLE weights;
ALTER TABLE parcel DROP tag CASCADE, DROP ticket;
INSERT INTO claim DEFAULT VALUES RETURNING *;

BEGIN;
ALTER TABLE parcel DROP spare, DROP CONSTRAINT parcel_pkey CASCADE;
TABLE weights;
ROLLBACK;
BEGIN;
ALTER TABLE parcel DROP CONSTRAINT parcel_pkey CASCADE, DROP weight;
TABLE weights;
ROLLBACK;
ALTER TABLE parcel DROP spare, DROP ticket CASCADE, DROP id CASCADE;
TABLE weights;
INSERT INTO claim DEFAULT VALUES RETURNING *;
