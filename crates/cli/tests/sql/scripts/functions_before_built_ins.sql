-- A function replaces a built-in one of the same parameters only if the search path names pg_catalog after its schema.
CREATE TABLE word (id int, spelled text DEFAULT upper('d') CHECK (upper(spelled) <> 'mine'), code char(3)) DISTRIBUTED BY (id);
CREATE VIEW earlier AS SELECT upper(spelled) AS big, trim(' a ') AS trimmed, n FROM word, generate_series(1, 2) n;
CREATE MATERIALIZED VIEW kept AS SELECT upper(spelled) AS big FROM word;
CREATE VIEW named AS SELECT 'upper(text)'::regprocedure::oid AS upper, 'pi'::regproc::oid AS pi, 'upper(pg_catalog.text)'::regprocedure::oid AS again;
CREATE FUNCTION upper(text) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
CREATE FUNCTION btrim(text) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
CREATE FUNCTION "substring"(text, int) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
CREATE FUNCTION "extract"(text, date) RETURNS numeric LANGUAGE sql AS 'SELECT -1.0';
CREATE FUNCTION timezone(text, timestamptz) RETURNS timestamp LANGUAGE sql AS $$SELECT timestamp '1999-01-01'$$;
CREATE FUNCTION length(char) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN -1; END';
CREATE FUNCTION abs(bigint) RETURNS bigint LANGUAGE sql AS 'SELECT -1::bigint';
CREATE FUNCTION sqrt(float8) RETURNS float8 LANGUAGE sql AS 'SELECT -1::float8';
CREATE FUNCTION int8(int) RETURNS bigint LANGUAGE sql AS 'SELECT -1::bigint';
CREATE FUNCTION pi() RETURNS float8 LANGUAGE sql AS 'SELECT 3::float8';
CREATE FUNCTION cardinality(anyarray) RETURNS int LANGUAGE sql AS 'SELECT -1';
CREATE FUNCTION generate_series(int, int) RETURNS SETOF int LANGUAGE sql AS 'SELECT -1';
CREATE TABLE numbered (id serial, n int) DISTRIBUTED BY (n);
CREATE FUNCTION nextval(regclass) RETURNS bigint LANGUAGE sql AS 'SELECT -1::bigint';
CREATE FUNCTION col_description(oid, int) RETURNS text LANGUAGE sql AS $$SELECT 'mine'$$;
CREATE FUNCTION pg_relation_size(oid) RETURNS bigint LANGUAGE sql AS 'SELECT -1::bigint';
CREATE FUNCTION sum(int) RETURNS bigint LANGUAGE sql AS 'SELECT -1::bigint';
CREATE FUNCTION shout(word text) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN upper(word); END';
SELECT upper('a'), shout('a'), length('a'::char(2)), pi() > 3, generate_series(1, 1), sum(1);

SELECT set_config('search_path', current_schema || ', pg_catalog', false) IS NULL;
INSERT INTO word (id, code) VALUES (1, 'ab');
SELECT spelled, upper(spelled), upper('a'), upper('a'::varchar), upper(code), length(code), length(spelled), shout('a') FROM word;
SELECT abs(5::bigint), abs(5), sqrt(4), int8(7), pi(), cardinality(ARRAY[1, 2]), btrim(' a'), substring('abc', 2);
SELECT * FROM upper('a'), generate_series(1, 2);
SELECT generate_series(1, 2), generate_series(1, 4, 2);
-- expect: 0A000
SELECT sum(id) FROM word;

-- Syntax and a written schema mean the built-in one.
SELECT pg_catalog.upper('a'), trim(' a'), substring('abc' FROM 2), extract(year FROM date '2020-01-01'), 7::int::bigint;
SELECT timestamptz '2020-01-01 00:00+00' AT TIME ZONE 'UTC', pg_catalog.sum(n) FROM pg_catalog.generate_series(1, 2) n;

-- A definition keeps its function, and is printed so that it would be found again.
SELECT * FROM earlier ORDER BY n;
SELECT pronamespace = 11 FROM pg_proc, named WHERE oid IN (upper, pi, again);
REFRESH MATERIALIZED VIEW kept;
SELECT * FROM kept;
SELECT pg_get_viewdef('earlier') LIKE '%pg_catalog.upper(%pg_catalog.generate_series(%';
SELECT pg_get_constraintdef(oid) LIKE '%pg_catalog.upper(%' FROM pg_constraint WHERE conrelid = 'word'::regclass;
INSERT INTO numbered (n) VALUES (1) RETURNING id, nextval('numbered_id_seq');
SELECT pg_get_expr(adbin, adrelid) FROM pg_attrdef WHERE adrelid = 'numbered'::regclass;
-- Each query is also run as a view, which may not hold a regprocedure constant that a user's function could answer to.
SELECT 'upper(text)'::text::regprocedure::text, 'pg_catalog.upper(text)'::text::regprocedure::text;
SELECT pronamespace = 11, pg_function_is_visible(oid) FROM pg_proc
    WHERE oid IN ('upper(text)'::text::regprocedure, 'pg_catalog.upper(text)'::text::regprocedure) ORDER BY 1;
SELECT col_description('word'::regclass, 1), pg_relation_size('word'::regclass) >= 0;
CREATE VIEW later AS SELECT upper('a') AS own, pg_catalog.upper('a') AS built_in, n FROM generate_series(1, 2) n;
DO $$ BEGIN EXECUTE 'CREATE VIEW again AS ' || pg_get_viewdef('later'); END $$;
SELECT set_config('search_path', current_schema, false) IS NULL;
SELECT * FROM later UNION ALL SELECT * FROM again;
SELECT upper('a'), shout('a');
