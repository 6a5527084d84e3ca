-- `current_schema` and the lookups of names did not see a `set_config` of the same statement.
CREATE SCHEMA path_set_midway;
CREATE TABLE path_set_midway.only_there (n int);
SELECT set_config('search_path', 'path_set_midway', true), current_schema(), current_schema, current_schemas(false);
SELECT to_regclass('only_there') IS NULL, set_config('search_path', 'path_set_midway', true), to_regclass('only_there') IS NULL;
SELECT current_schema = 'path_set_midway', set_config('search_path', 'path_set_midway', true);
-- expect: 0A000
SELECT set_config('search_path', 'path_set_midway', false), current_schema FROM generate_series(1, 2);
SELECT current_schema = 'path_set_midway';
-- Nor did definitions, the names of types, or a function that is called for each row.
CREATE TABLE path_set_midway.numbered (n serial);
CREATE VIEW path_set_midway.seen_there AS SELECT n FROM path_set_midway.only_there;
CREATE FUNCTION path_set_midway.is_first(n float8) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN current_schema = 'path_set_midway'; END $$;
SELECT pg_get_viewdef('path_set_midway.seen_there'::regclass), set_config('search_path', 'path_set_midway', true), pg_get_viewdef('path_set_midway.seen_there'::regclass);
SELECT upper(format_type('path_set_midway.only_there'::regtype, NULL)), set_config('search_path', 'path_set_midway', true), upper(format_type('path_set_midway.only_there'::regtype, NULL));
SELECT format_type('path_set_midway.only_there'::regtype, NULL) = 'only_there', set_config('search_path', 'path_set_midway', true), format_type('path_set_midway.only_there'::regtype, NULL) = 'only_there';
SELECT set_config('search_path', 'path_set_midway', true), pg_get_serial_sequence('numbered', 'n'), has_table_privilege('only_there', 'SELECT');
SELECT set_config('search_path', 'path_set_midway', true), path_set_midway.is_first(random());
-- expect: 0A000
SELECT set_config('search_path', 'path_set_midway', false), format_type(reltype, NULL) FROM pg_class WHERE relname = 'only_there';
-- expect: 0A000
SELECT set_config('search_path', 'path_set_midway', false), pg_get_viewdef(oid) FROM pg_class WHERE relname = 'seen_there';
-- expect: 0A000
SELECT set_config('search_path', 'path_set_midway', false), definition FROM pg_views WHERE viewname = 'seen_there';
-- expect: 0A000
SELECT set_config('search_path', 'path_set_midway', false), path_set_midway.is_first(n) FROM generate_series(1, 2) n;
SELECT current_schema = 'path_set_midway';
-- A body that was inlined, or run once for all rows, found its names too early.
CREATE FUNCTION path_set_midway.counted() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM pg_class WHERE oid = to_regclass(''only_there'')';
CREATE FUNCTION path_set_midway.path_picks() RETURNS int LANGUAGE sql AS 'SELECT 2';
CREATE FUNCTION path_picks() RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION path_set_midway.inlined(n int) RETURNS int LANGUAGE sql STABLE AS 'SELECT n + path_picks() FROM generate_series(1, 1)';
SELECT set_config('search_path', 'path_set_midway', true), path_set_midway.inlined(10), path_set_midway.counted();
-- expect: 0A000
SELECT set_config('search_path', 'path_set_midway', false), path_set_midway.inlined(n) FROM generate_series(1, 2) n;
-- expect: 0A000
SELECT set_config('search_path', 'path_set_midway', false), path_set_midway.is_first(1) FROM generate_series(1, 2);
-- expect: 0A000
SELECT path_set_midway.inlined(n) FROM generate_series(1, 2) n WHERE set_config('search_path', 'path_set_midway', false) IS NOT NULL;
-- expect: 0A000
SELECT set_config(name, 'path_set_midway', false), path_set_midway.inlined(1) FROM unnest(ARRAY['search_path']) name;
-- expect: 0A000
SELECT path_set_midway.inlined(n), set_config('search_path', 'path_set_midway', false) FROM generate_series(1, 2) n;
SELECT path_picks(), set_config('search_path', 'path_set_midway', true);
SELECT set_config('search_path', 'path_' || path_picks(), true) FROM generate_series(1, 1);
SELECT current_schema = 'path_set_midway';
PREPARE sets_by_name(text) AS SELECT set_config($1, 'x', true), path_set_midway.inlined(n) FROM generate_series(1, 2) n;
EXECUTE sets_by_name('request.path');
DEALLOCATE sets_by_name;
SELECT set_config('request.' || n, 'x', true), path_set_midway.inlined(length(n)) FROM unnest(ARRAY['a', 'b']) n;
DROP FUNCTION path_picks();
-- These do not depend on what they change.
SELECT set_config('search_path', 'path_set_midway', true), set_config('request.method', 'GET', true), set_config('request.path', '/', true);
SELECT set_config('search_path', schemaname, true) FROM pg_views WHERE viewname = 'seen_there';
SELECT set_config('search_path', table_schema, true) FROM information_schema.columns WHERE table_name = 'only_there';
SELECT set_config('search_path', nspname, true) FROM pg_namespace WHERE nspname = 'path_set_midway' AND has_schema_privilege(nspname, 'USAGE');
SELECT set_config('request.path', format_type(reltype, NULL), true) FROM pg_class WHERE relname = 'only_there';
DROP SCHEMA path_set_midway CASCADE;
