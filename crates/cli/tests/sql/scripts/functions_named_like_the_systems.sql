-- A user's function is not taken for a system function whose name it shares or resembles.
CREATE TABLE jobs (id int) DISTRIBUTED BY (id);
INSERT INTO jobs VALUES (1), (2), (3);
CREATE SCHEMA mine;
CREATE FUNCTION mine.pg_advisory_key(id int) RETURNS int LANGUAGE plpgsql STABLE AS $$
DECLARE key int; BEGIN EXECUTE 'SELECT 100 + $1' INTO key USING id; RETURN key; END $$;
CREATE FUNCTION mine.set_config(id int) RETURNS int LANGUAGE plpgsql STABLE AS $$
DECLARE key int; BEGIN EXECUTE 'SELECT 200 + $1' INTO key USING id; RETURN key; END $$;
SELECT mine.pg_advisory_key(id) FROM jobs ORDER BY id;
SELECT mine.set_config(id), current_setting('standard_conforming_strings') FROM jobs ORDER BY id;
