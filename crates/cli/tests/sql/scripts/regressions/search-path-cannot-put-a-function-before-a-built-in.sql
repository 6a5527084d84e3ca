-- A built-in function hides a user's with the same parameters, even if the search path names pg_catalog after its schema.
-- Cause: beats_built_in in crates/sql/src/routine/lookup.rs does not look at the order of the path.
CREATE SCHEMA compat;
CREATE FUNCTION compat.upper(text) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
SET search_path = compat, pg_catalog;
SELECT upper('a'::text);
