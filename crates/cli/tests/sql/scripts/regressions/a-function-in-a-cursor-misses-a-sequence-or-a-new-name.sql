-- A VOLATILE function that reads more than plain tables would see the session's other changes too, so its fetch is refused after any.
CREATE TABLE item AS SELECT generate_series(1, 2) AS id;
CREATE TABLE log (id serial, note text);
CREATE SEQUENCE ticket;
CREATE FUNCTION last_ticket(id int) RETURNS bigint LANGUAGE sql AS 'SELECT last_value + id FROM ticket';
CREATE FUNCTION is_made(id int) RETURNS boolean LANGUAGE sql AS $$ SELECT to_regclass('made_' || id) IS NOT NULL $$;
BEGIN;
DECLARE tickets CURSOR FOR SELECT last_ticket(id) FROM item ORDER BY id;
DECLARE names CURSOR FOR SELECT is_made(id) FROM generate_series(1, 2) id;
FETCH tickets;
FETCH names;
SELECT setval('ticket', 50);
CREATE TABLE made_2 (id int);
SAVEPOINT changed;
-- expect: 0A000
FETCH tickets;
ROLLBACK TO changed;
-- expect: 0A000
FETCH names;
ROLLBACK;

CREATE VIEW made AS SELECT id, to_regclass('made_' || id) IS NOT NULL AS is_made FROM item;
CREATE FUNCTION by_view(n int) RETURNS boolean LANGUAGE sql AS 'SELECT bool_or(is_made) FROM made WHERE id = n';
CREATE FUNCTION interpreted(id int) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN RETURN to_regclass('made_' || id) IS NOT NULL; END $$;
CREATE FUNCTION by_cast(id int) RETURNS oid LANGUAGE plpgsql AS $$ BEGIN RETURN ('it' || 'em')::regclass; END $$;
CREATE FUNCTION run(query text) RETURNS text LANGUAGE plpgsql AS $$ DECLARE result text; BEGIN EXECUTE query INTO result; RETURN result; END $$;
CREATE FUNCTION advance() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE n bigint; BEGIN n := nextval('ticket'); RETURN n; END $$;
CREATE FUNCTION locks(more int) RETURNS bigint LANGUAGE sql AS $$ SELECT count(*) + more FROM pg_locks WHERE locktype = 'advisory' $$;
CREATE FUNCTION memory(more int) RETURNS text LANGUAGE sql AS $$ SELECT setting || more FROM pg_settings WHERE name = 'lock_timeout' $$;
CREATE FUNCTION everyday(n int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM item WHERE id <= n) || current_user || now(); END $$;
CREATE PROCEDURE fetch_around(query text, change text) LANGUAGE plpgsql AS $$
DECLARE c refcursor; r record;
BEGIN
    OPEN c FOR EXECUTE query;
    FETCH c INTO r;
    EXECUTE change;
    FETCH c INTO r;
    ASSERT found;
END $$;

-- However the function comes to read it.
-- expect: 0A000
CALL fetch_around('SELECT by_view(id) FROM item', 'CREATE TABLE made_2 (id int)');
-- expect: 0A000
CALL fetch_around('SELECT interpreted(id) FROM item', 'CREATE TABLE made_2 (id int)');
-- expect: 0A000
CALL fetch_around('SELECT by_cast(id) FROM item', 'CREATE TABLE made_2 (id int)');
-- expect: 0A000
CALL fetch_around($$ SELECT run('SELECT to_regclass(''made_2'')') FROM item $$, 'CREATE TABLE made_2 (id int)');
-- expect: 0A000
CALL fetch_around($$ SELECT run('SELECT ''item''::regclass::oid') FROM item $$, 'CREATE TABLE made_2 (id int)');
-- expect: 0A000
CALL fetch_around($$ SELECT run('SELECT last_value FROM ticket') FROM item $$, 'SELECT nextval(''ticket'')');

-- However the change is made.
-- expect: 0A000
CALL fetch_around('SELECT last_ticket(id) FROM item', 'SELECT advance()');
-- expect: 0A000
CALL fetch_around('SELECT last_ticket(id) FROM item', 'INSERT INTO log (note) VALUES (''a default'')');
-- expect: 0A000
CALL fetch_around('SELECT last_ticket(id) FROM item', 'ALTER SEQUENCE ticket RESTART');
-- expect: 0A000
CALL fetch_around('SELECT locks(id) FROM item', 'SELECT pg_advisory_xact_lock(1)');
-- expect: 0A000
CALL fetch_around('SELECT memory(id) FROM item', 'SET LOCAL lock_timeout = 9000');
-- expect: 0A000
CALL fetch_around('SELECT memory(id) FROM item', 'SELECT set_config(''lock_timeout'', ''9000'', true)');
BEGIN;
DECLARE drawing CURSOR FOR SELECT nextval('ticket') FROM item;
DECLARE tickets CURSOR FOR SELECT last_ticket(id) FROM item;
MOVE drawing;
-- expect: 0A000
FETCH tickets;
ROLLBACK;

-- The role and the settings are watched by their values.
CREATE ROLE clerk;
CREATE FUNCTION patience(n int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN current_setting('lock_timeout'); END $$;
-- expect: 0A000
CALL fetch_around('SELECT everyday(id) FROM item', 'SET LOCAL ROLE clerk');
-- expect: 0A000
CALL fetch_around($$ SELECT run('SELECT current_user') FROM item $$, 'SET LOCAL ROLE clerk');
-- expect: 0A000
CALL fetch_around('SELECT patience(id) FROM item', 'SET LOCAL lock_timeout = 9000');
CALL fetch_around('SELECT patience(id) FROM item', 'SELECT nextval(''ticket'')');
CALL fetch_around('SELECT everyday(id) FROM item', 'SET LOCAL app.progress = 1');

-- Reads and writes of plain tables are no such change, nor are the query's own effects.
CALL fetch_around('SELECT last_ticket(id), is_made(id), interpreted(id) FROM item', 'INSERT INTO log VALUES (0, ''no default'')');
CALL fetch_around('SELECT is_made(id) FROM item', 'SELECT interpreted(id) FROM item');
CALL fetch_around('SELECT is_made(id), nextval(''ticket'') FROM item', 'UPDATE log SET note = ''changed''');

-- A function that reads only plain tables minds none of them.
DO $$
DECLARE r record;
BEGIN
    FOR r IN SELECT everyday(id), everyday(1) AS shared FROM item, generate_series(1, 15) LOOP
        INSERT INTO log (note) VALUES (left(r.everyday, 1) || sign(nextval('ticket')));
        CREATE TABLE IF NOT EXISTS made_2 (id int);
    END LOOP;
END $$;
SELECT note, count(*) FROM log GROUP BY 1;
