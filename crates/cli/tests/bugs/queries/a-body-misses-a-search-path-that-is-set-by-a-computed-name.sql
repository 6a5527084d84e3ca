-- A body is inlined, and so finds its names, before the statement's `set_config` is known to change the path.
CREATE SCHEMA other;
CREATE FUNCTION other.pick() RETURNS int LANGUAGE sql AS 'SELECT 2';
CREATE FUNCTION pick() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION inlined() RETURNS int LANGUAGE sql STABLE AS 'SELECT pick() FROM generate_series(1, 1)';
SELECT set_config(name, 'other', true), inlined() FROM unnest(ARRAY['search_path']) name;
