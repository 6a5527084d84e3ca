-- An index can hide, or be hidden by, another name on the search path.
CREATE SCHEMA early;
CREATE SCHEMA late;
CREATE TABLE early.a (id int CONSTRAINT b PRIMARY KEY);
CREATE TABLE late.a (id int CONSTRAINT late_key PRIMARY KEY);
CREATE TABLE late.b (id int);
SET search_path = early, late;
SELECT pg_table_is_visible(oid) FROM pg_class WHERE relname = 'late_key';
SELECT 'late.b'::regclass::text;
SELECT relkind, pg_table_is_visible(oid), oid = 'b'::regclass FROM pg_class WHERE relname = 'b';
SELECT 'late.b'::regtype::text;
