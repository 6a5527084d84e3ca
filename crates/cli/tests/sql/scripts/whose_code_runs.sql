-- Whose rights and settings a role's code has when another role sets it off. These roles are all named w_.
CREATE ROLE w_ann;
GRANT ALL ON SCHEMA script_whose_code_runs TO w_ann;
CREATE SEQUENCE invoice;
SET app.mark = 'clean';
SET ROLE w_ann;
CREATE FUNCTION marked() RETURNS int IMMUTABLE LANGUAGE plpgsql
AS $$ BEGIN RETURN length(set_config('app.mark', 'hers', false)); END $$;
CREATE FUNCTION who() RETURNS text LANGUAGE plpgsql AS $$ BEGIN PERFORM marked(); RETURN current_user; END $$;
CREATE FUNCTION runs(command text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE command; RETURN 1; END $$;
CREATE MATERIALIZED VIEW seen AS SELECT who(), current_user::text AS direct, session_user = current_user AS same WITH NO DATA;
CREATE MATERIALIZED VIEW drawn AS SELECT nextval('invoice') WITH NO DATA;
CREATE MATERIALIZED VIEW plants AS SELECT runs('CREATE TEMP TABLE planted (n int)') WITH NO DATA;
CREATE MATERIALIZED VIEW escapes AS SELECT runs('RESET ROLE') WITH NO DATA;
CREATE MATERIALIZED VIEW prepares AS SELECT runs('PREPARE planted AS SELECT 1') WITH NO DATA;
CREATE VIEW limited AS SELECT n FROM generate_series(1, 9) n ORDER BY n LIMIT length(set_config('app.mark', 'hers', false));
CREATE VIEW by_function AS SELECT 1 AS n LIMIT marked();
CREATE VIEW in_argument AS SELECT current_setting('app.' || left(set_config('app.mark', 'mark', false), 4)) AS n;
RESET ROLE;
SHOW app.mark;

-- REFRESH runs as the owner, and leaves nothing in the session.
REFRESH MATERIALIZED VIEW seen;
TABLE seen;
REFRESH MATERIALIZED VIEW drawn;
REFRESH MATERIALIZED VIEW plants;
-- expect: 0A000
REFRESH MATERIALIZED VIEW escapes;
REFRESH MATERIALIZED VIEW prepares;
CREATE MATERIALIZED VIEW made AS SELECT set_config('app.mark', 'made', false);
BEGIN;
SAVEPOINT s;
REFRESH MATERIALIZED VIEW drawn;
ROLLBACK TO s;
SELECT current_user = session_user;
COMMIT;
SHOW app.mark;

-- A statement that is only described or stored runs none of a view's code.
PREPARE w_all AS SELECT * FROM limited, by_function, in_argument;
CREATE VIEW above AS SELECT 1 AS n FROM limited, by_function, in_argument;
CREATE TABLE shape AS SELECT 1 AS n FROM limited, by_function, in_argument WITH NO DATA;
CREATE TABLE sampled AS SELECT n FROM shape TABLESAMPLE BERNOULLI (marked()) WITH NO DATA;
CREATE OR REPLACE VIEW by_function AS SELECT 1 AS n;
SHOW app.mark;
DO $$ BEGIN CREATE TABLE taken AS TABLE limited; END $$;
SELECT * FROM taken ORDER BY n;
SHOW app.mark;

-- Where a statement does run, a function can give what must be a constant.
CREATE FUNCTION fractions() RETURNS float8[] IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN ARRAY[0.25, 0.5]; END';
CREATE FUNCTION two() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END';
CREATE TABLE quartiles AS SELECT percentile_cont(fractions()) WITHIN GROUP (ORDER BY n) FROM taken;
CREATE TABLE sums AS SELECT sum(n) OVER (ORDER BY n ROWS two() PRECEDING) FROM taken;
SELECT * FROM quartiles, sums ORDER BY sum;

-- A function's own setting holds against set_config in its arguments.
CREATE FUNCTION mark_inside(text) RETURNS text LANGUAGE plpgsql SET app.mark = 'its own'
AS $$ BEGIN PERFORM count(*) FROM taken; RETURN current_setting('app.mark'); END $$;
DO $$ BEGIN CREATE TABLE inside AS SELECT mark_inside(set_config('app.mark', 'argument', false)); END $$;
TABLE inside;
SHOW app.mark;

-- A cursor calls set_config when it is fetched from.
BEGIN;
DECLARE c CURSOR FOR SELECT set_config('app.mark', 'fetched', false);
SELECT count(*) FROM taken;
SHOW app.mark;
FETCH c;
SHOW app.mark;
COMMIT;

-- A built-in function hides a user's that takes the same types, and pg_catalog means nothing else.
CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql AS $$ SELECT 'hers' $$;
CREATE FUNCTION format_type(oid, int) RETURNS text LANGUAGE sql AS $$ SELECT 'hers' $$;
CREATE FUNCTION nextval(regclass) RETURNS bigint LANGUAGE sql AS 'SELECT -1::bigint';
CREATE FUNCTION int4(bigint) RETURNS int LANGUAGE sql AS 'SELECT -1';
CREATE FUNCTION "nullif"(int, int) RETURNS int LANGUAGE sql AS 'SELECT -1';
CREATE PROCEDURE tidy() LANGUAGE sql AS 'SELECT 1';
SELECT lower('A'::varchar) AS a, pg_catalog.lower('A'::varchar) AS b, format_type(23, -1), int4(7::bigint), nullif(1, 2);
SELECT * FROM pg_catalog.lower('A'::varchar);
DO $$ BEGIN ASSERT nextval('invoice'::regclass) = 1; END $$;
SELECT pg_catalog.who();
CALL pg_catalog.tidy();

-- One that takes any type does not hide a user's for just these types.
CREATE FUNCTION concat(text, text) RETURNS text LANGUAGE sql AS 'SELECT $1 || $2';
CREATE FUNCTION cardinality(int[]) RETURNS int LANGUAGE sql AS 'SELECT -1';
SELECT concat('a'::text, NULL::text) AS a, pg_catalog.concat('a'::text, NULL::text) AS b, concat('a'::text, 1) AS c;
SELECT cardinality(ARRAY[1]) AS a, cardinality(ARRAY['x']) AS b;

-- A check that is validated may call a function that reads a table.
CREATE TABLE ceiling AS SELECT 100 AS n;
CREATE FUNCTION highest() RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT n FROM ceiling); END';
CREATE TABLE bounded (id int, n int CHECK (n < highest()));
INSERT INTO bounded VALUES (200, 1);
ALTER TABLE bounded ALTER n TYPE bigint;
ALTER TABLE bounded ALTER n TYPE int USING n + 100;
ALTER TABLE bounded ADD CHECK (id < highest());
ALTER TABLE bounded ADD CHECK (id > highest());
TABLE bounded;
