-- A function that is computed ahead must not miss a change of what its names mean, or of the moment that it reads.
CREATE TABLE item AS SELECT generate_series(1, 2) AS id;

-- It catches the error of a missing table.
CREATE FUNCTION if_made(id int) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN RETURN id + (SELECT count(*) FROM made); EXCEPTION WHEN undefined_table THEN RETURN -1; END $$;
BEGIN;
DECLARE counts CURSOR FOR SELECT if_made(id) FROM item ORDER BY id;
FETCH counts;
CREATE TABLE made (n int);
-- expect: 0A000
FETCH counts;
ROLLBACK;

-- Another search path may find another table.
CREATE FUNCTION items_above(least_id int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM item WHERE id > least_id';
BEGIN;
DECLARE counts CURSOR FOR SELECT items_above(id) FROM item ORDER BY id;
FETCH counts;
SET LOCAL search_path = public;
-- expect: 0A000
FETCH counts;
ROLLBACK;

CREATE FUNCTION items() RETURNS bigint STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM item); END';
-- expect: 0A000
SELECT set_config('ledgerline.as_of', now()::text, true), items() FROM item;

BEGIN;
DECLARE counts CURSOR FOR SELECT if_made(1) FROM item ORDER BY id;
FETCH counts;
CREATE TABLE made (n int);
-- expect: 0A000
FETCH counts;
ROLLBACK;

-- Another search path may find another function, too.
CREATE SCHEMA other_rates;
CREATE FUNCTION rate(int) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION other_rates.rate(int) RETURNS int LANGUAGE sql AS 'SELECT 2';
CREATE FUNCTION rated(id int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN rate(id); END';
BEGIN;
DECLARE rates CURSOR FOR SELECT rated(id) FROM item ORDER BY id;
FETCH rates;
SET LOCAL search_path = other_rates;
-- expect: 0A000
FETCH rates;
ROLLBACK;

-- A call may change the catalog that it reads itself, but not one that another function of its statement reads.
CREATE FUNCTION make(name text) RETURNS regclass LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE TABLE %I (n int)', name); RETURN name; END $$;
CREATE FUNCTION is_there(name text) RETURNS boolean LANGUAGE sql AS
    $$ SELECT EXISTS (SELECT FROM pg_tables WHERE schemaname = current_schema AND tablename = name) $$;
SELECT make('first_made')::text;
SELECT m::text FROM make('second_made') m;
-- expect: 0A000
SELECT make('third_made')::text, is_there('third_made');
