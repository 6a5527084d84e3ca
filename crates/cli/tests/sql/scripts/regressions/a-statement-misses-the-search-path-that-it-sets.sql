-- `current_schema` and the lookups of names did not see a `set_config` of the same statement.
CREATE SCHEMA path_set_midway;
CREATE TABLE path_set_midway.only_there (n int);
SELECT set_config('search_path', 'path_set_midway', true), current_schema(), current_schema, current_schemas(false);
SELECT to_regclass('only_there') IS NULL, set_config('search_path', 'path_set_midway', true), to_regclass('only_there') IS NULL;
SELECT current_schema = 'path_set_midway', set_config('search_path', 'path_set_midway', true);
-- expect: 0A000
SELECT set_config('search_path', 'path_set_midway', false), current_schema FROM generate_series(1, 2);
SELECT current_schema = 'path_set_midway';
DROP SCHEMA path_set_midway CASCADE;
