-- A composite type names the columns of a function's result, and of a variable.
CREATE DOMAIN positive AS integer CHECK (VALUE > 0);
CREATE TYPE tally AS (name varchar(10), total numeric(7, 2), parts positive);
CREATE TYPE tally AS (other integer);
CREATE TYPE wrong AS (a integer, a integer);
CREATE TABLE sale (name text, amount integer);
INSERT INTO sale VALUES ('a', 1), ('a', 2), ('b', 5);
CREATE FUNCTION tallies(least_total integer) RETURNS SETOF tally LANGUAGE sql STABLE AS
    'SELECT name::varchar(10), sum(amount)::numeric(7, 2), count(*)::positive FROM sale GROUP BY name HAVING sum(amount) >= least_total';
CREATE FUNCTION made(parts integer) RETURNS tally LANGUAGE plpgsql AS $$
DECLARE result tally;
BEGIN result.name := 'made'; result.total := 1.239; result.parts := parts; RETURN result; END $$;
SELECT * FROM tallies(0) ORDER BY name;
SELECT n, t.name FROM generate_series(3, 4) n, tallies(n) t ORDER BY 1, 2;
CREATE TABLE kept AS SELECT * FROM made(2);
SELECT * FROM made(0);
CREATE VIEW large AS SELECT name, total FROM tallies(4);
ALTER TYPE tally RENAME TO summary;
TABLE large;
INSERT INTO kept SELECT * FROM json_populate_record(NULL::summary, '{"name": "j", "parts": 3}');
SELECT * FROM kept ORDER BY name;
SELECT * FROM summary;
INSERT INTO summary VALUES ('a');
DROP VIEW summary;
DROP TABLE summary;
ALTER TABLE summary RENAME TO other;
DROP TYPE summary;
DROP TYPE sale;
COMMENT ON TYPE summary IS 'By name';
SELECT typtype, relkind, obj_description(pg_type.oid, 'pg_type'), pg_get_function_result((SELECT oid FROM pg_proc WHERE proname = 'tallies' AND pronamespace = current_schema::regnamespace))
    FROM pg_type JOIN pg_class ON pg_class.oid = typrelid WHERE pg_type.oid = 'summary'::regtype;
SELECT table_name::text FROM information_schema.tables WHERE table_schema = current_schema ORDER BY 1;
SELECT viewname FROM pg_views WHERE schemaname = current_schema;
CREATE TYPE pair AS (a integer, b text);
CREATE FUNCTION one_pair() RETURNS pair LANGUAGE sql AS $$ SELECT 1, 'b' $$;
DROP TYPE pair CASCADE;
SELECT * FROM one_pair();
-- expect: 0A000
CREATE TABLE kept (value summary);
