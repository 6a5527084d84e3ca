-- A schema is made with its tables in one statement, and renamed with all that it holds.
CREATE TABLE port (id integer);
CREATE SCHEMA whole_fleet
    CREATE VIEW named AS SELECT ship.name, port.id FROM ship JOIN port ON port.id = ship.port
    CREATE UNIQUE INDEX by_name ON ship (name)
    CREATE TABLE port (id integer PRIMARY KEY DEFAULT nextval('numbers'))
    CREATE TABLE whole_fleet.ship (id serial, name text, port integer REFERENCES port)
    CREATE SEQUENCE numbers START 5;
INSERT INTO whole_fleet.port DEFAULT VALUES;
INSERT INTO whole_fleet.ship (name, port) VALUES ('Ada', 5);
INSERT INTO whole_fleet.ship (name, port) VALUES ('Ada', 5);
TABLE whole_fleet.named;
CREATE SCHEMA whole_wrong CREATE TABLE public.astray (id integer);
CREATE SCHEMA whole_wrong CREATE TEMP TABLE brief (id integer);
CREATE SCHEMA whole_wrong CREATE TABLE fine (id integer) CREATE INDEX ON port (id);
SELECT to_regnamespace('whole_wrong') IS NULL;

CREATE TYPE whole_fleet.size AS ENUM ('small', 'large');
CREATE TABLE whole_fleet.trip (day date, size whole_fleet.size DEFAULT 'large') PARTITION BY RANGE (day);
CREATE TABLE whole_fleet.any_trip PARTITION OF whole_fleet.trip DEFAULT;
CREATE FUNCTION whole_fleet.twice(integer) RETURNS integer LANGUAGE sql AS 'SELECT $1 * 2';
CREATE VIEW outside AS SELECT name, whole_fleet.twice(id), 'small'::whole_fleet.size FROM whole_fleet.named;
COMMENT ON SCHEMA whole_fleet IS 'Ships';
ALTER SCHEMA whole_fleet RENAME TO public;
ALTER SCHEMA whole_fleet RENAME TO pg_fleet;
ALTER SCHEMA whole_nothing RENAME TO whole_navy;
BEGIN;
ALTER SCHEMA whole_fleet RENAME TO whole_undone;
ROLLBACK;
ALTER SCHEMA whole_fleet RENAME TO whole_navy;
TABLE whole_fleet.ship;
INSERT INTO whole_navy.port DEFAULT VALUES RETURNING id;
INSERT INTO whole_navy.ship (name, port) VALUES ('Bea', 6) RETURNING id;
INSERT INTO whole_navy.any_trip VALUES ('2025-01-01') RETURNING size;
SELECT * FROM outside ORDER BY name;
SELECT obj_description('whole_navy'::regnamespace, 'pg_namespace'), 'whole_navy.by_name'::regclass::text;
DROP SCHEMA whole_navy;
DROP SCHEMA whole_navy CASCADE;
TABLE outside;

DROP TRIGGER IF EXISTS audited ON port;
DROP RULE IF EXISTS instead ON port;
DROP EXTENSION IF EXISTS hstore, citext CASCADE;
DROP AGGREGATE IF EXISTS group_concat(text);
DROP CAST IF EXISTS (uuid AS integer);
DROP OPERATOR IF EXISTS === (integer, integer);
DROP TEXT SEARCH CONFIGURATION IF EXISTS own;
DROP TYPE IF EXISTS nothing, whole_nothing.nothing;
SELECT numbackends > 0 FROM pg_stat_database WHERE datname = current_database();
