-- A user's function is not taken for a system function whose name it shares or resembles.
CREATE TABLE jobs (id int) DISTRIBUTED BY (id);
INSERT INTO jobs VALUES (1), (2), (3);
CREATE SCHEMA mine;
-- The notice keeps each from being compiled into the plan.
CREATE FUNCTION mine.pg_advisory_key(id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE DEBUG 'key'; RETURN 100 + id; END $$;
CREATE FUNCTION mine.set_config(id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE DEBUG 'set'; RETURN 200 + id; END $$;
CREATE FUNCTION mine.pg_advisory_name(id int) RETURNS text LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN current_setting('standard_conforming_strings') || id; END $$;
SELECT mine.pg_advisory_key(id) FROM jobs ORDER BY id;
SELECT mine.pg_advisory_name(id) FROM jobs ORDER BY id;
SELECT mine.set_config(id), current_setting('standard_conforming_strings') FROM jobs ORDER BY id;
