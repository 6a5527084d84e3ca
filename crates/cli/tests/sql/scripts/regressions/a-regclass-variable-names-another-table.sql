-- A `regclass` in a variable kept the name that it had when it was made, so dynamic SQL emptied or dropped another table.
CREATE SCHEMA other;
CREATE TABLE sale AS SELECT 1 AS id;
CREATE TABLE other.sale AS SELECT 2 AS id;
CREATE TABLE sale_next AS SELECT 3 AS id;

-- An argument comes to a function with a search path of its own.
CREATE FUNCTION empty(victim regclass) RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET search_path = other AS 'BEGIN EXECUTE format(''DELETE FROM %s'', victim); RETURN victim; END';
SELECT empty('sale');
SELECT (SELECT count(*) FROM sale), (SELECT count(*) FROM other.sale);
CREATE FUNCTION spelled(a regclass, b regclass) RETURNS text LANGUAGE sql STABLE SET search_path = other AS 'SELECT a || '' '' || b';
SELECT spelled('sale', 'other.sale');

-- A result leaves one.
CREATE FUNCTION theirs() RETURNS regclass LANGUAGE plpgsql STABLE SET search_path = other AS 'BEGIN RETURN ''sale''; END';
SELECT theirs(), format('%s', theirs());
CREATE PROCEDURE fetch_theirs(OUT found_table regclass) LANGUAGE plpgsql SET search_path = other AS 'BEGIN found_table := ''sale''; END';
CALL fetch_theirs(NULL);

-- Tables change places.
DO 'DECLARE old regclass := ''sale''; BEGIN ALTER TABLE sale RENAME TO sale_old; ALTER TABLE sale_next RENAME TO sale; EXECUTE ''DROP TABLE '' || old; END';
SELECT * FROM sale;
SELECT * FROM sale_old;

-- The search path changes, or a temporary table hides the name, under a record and an array.
CREATE TABLE seen (what text);
DO 'DECLARE r record; every regclass[]; BEGIN
  SELECT array_agg(oid::regclass ORDER BY oid) INTO every FROM pg_class WHERE relname = ''sale'';
  FOR r IN SELECT oid::regclass AS name FROM pg_class WHERE relname = ''sale'' LOOP
    SET LOCAL search_path = other; INSERT INTO public.seen VALUES (r.name); END LOOP;
  CREATE TEMP TABLE sale (id int) ON COMMIT DROP; INSERT INTO public.seen VALUES (every); END';
DO 'DECLARE spelling text; BEGIN FOR spelling IN SELECT ''sale''::regclass FROM generate_series(1, 2) LOOP
  SET LOCAL search_path = other; INSERT INTO public.seen VALUES (''as text '' || spelling); END LOOP; END';
SELECT * FROM seen;

-- A table that the call has made or renamed is known by its name, although the caller's catalog is older.
CREATE FUNCTION made() RETURNS regclass LANGUAGE plpgsql AS 'BEGIN DROP TABLE IF EXISTS fresh; CREATE TABLE fresh (id int); RETURN ''fresh''; END';
CREATE FUNCTION shown(it regclass) RETURNS text LANGUAGE plpgsql STABLE AS 'BEGIN RETURN format(''%s'', it); END';
SELECT made();
SELECT shown(made());

-- An index is hidden by what takes its own name, and not its table's.
CREATE TABLE keyed (id int PRIMARY KEY);
CREATE FUNCTION beside(temporary text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE key regclass := 'public.keyed_pkey'; BEGIN
  EXECUTE format('CREATE TEMP TABLE %s ON COMMIT DROP', temporary); RETURN key; END $$;
SELECT beside('keyed (id int)');
SELECT beside('keyed (id int PRIMARY KEY)');
SELECT beside('keyed_pkey (id int)');
SELECT beside('unrelated (id int CONSTRAINT keyed_pkey PRIMARY KEY)');
