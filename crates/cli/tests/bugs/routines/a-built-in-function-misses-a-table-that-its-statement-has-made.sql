-- A function makes a table, and a built-in function of the same statement asks the catalog about it. That one finds nothing.
-- Promise: an effect is seen by the rest of its statement, or the statement gives 0A000.
-- Cause: a plan's system functions read the catalog as it was before the statement's calls were made.
-- A refusal would also hit `SELECT make('t') WHERE to_regclass('t') IS NULL`, which is everyday SQL.
CREATE FUNCTION make(name text) RETURNS regclass LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE TABLE %I (n int)', name); RETURN name; END $$;
SELECT make('first_made')::text, to_regclass('first_made') IS NULL;
SELECT pg_relation_size(m) IS NULL FROM make('second_made') m;
