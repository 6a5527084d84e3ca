-- A built-in function sees what the calls to its left have defined, and nothing of those to its right.
CREATE FUNCTION make(name text) RETURNS regclass LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('CREATE TABLE %I (n int)', name); RETURN name; END $$;
CREATE FUNCTION remove(name text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE format('DROP TABLE %I', name); RETURN 1; END $$;
CREATE FUNCTION is_there(name text) RETURNS boolean LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN to_regclass(name) IS NOT NULL; END $$;
CREATE FUNCTION is_found(name text) RETURNS boolean LANGUAGE sql STABLE AS 'SELECT to_regclass(name) IS NOT NULL';
SELECT make('first_made')::text, to_regclass('first_made') IS NULL;
SELECT pg_relation_size(m) IS NULL FROM make('second_made') m;
SELECT to_regclass('a')::text, make('a')::text, to_regclass('a')::text, to_regclass('b')::text, make('b')::text, to_regclass('b')::text;
SELECT is_there('c'), is_found('c'), make('c')::text, is_there('c'), is_found('c'), 'c'::text::regclass::text;
SELECT is_there(m::text), has_table_privilege(m, 'SELECT') FROM make('d') m;
SELECT CASE WHEN to_regclass('e') IS NULL THEN make('e')::text ELSE 'was there' END;
SELECT CASE WHEN to_regclass('e') IS NULL THEN make('e')::text ELSE 'was there' END;
SELECT make('f')::text, CASE WHEN to_regclass('f') IS NULL THEN 'missing' ELSE 'was there' END;
SELECT make('g')::text WHERE to_regclass('g') IS NULL;
SELECT make('g')::text WHERE to_regclass('g') IS NULL;
SELECT pg_relation_size('a') IS NULL, remove('a'), to_regclass('a') IS NULL;
SELECT remove('b'), 'b'::regclass IS NULL;
-- A scan keeps the statement's snapshot.
SELECT make('h')::text, (SELECT count(*) FROM pg_class WHERE relname = 'h' AND relnamespace = current_schema::regnamespace);
CREATE TABLE seen (before boolean, made text, after boolean);
INSERT INTO seen VALUES (to_regclass('i') IS NULL, make('i')::text, to_regclass('i') IS NULL);
INSERT INTO seen (made) VALUES (CASE WHEN to_regclass('j') IS NULL THEN make('j')::text END);
SELECT * FROM seen ORDER BY made;
