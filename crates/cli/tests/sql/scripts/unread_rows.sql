-- A cursor, a loop or an INTO has the effects and the errors of just the rows that it reads.
CREATE TABLE item AS SELECT generate_series(1, 20) AS id;
CREATE SEQUENCE mark;
CREATE FUNCTION note(id int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN set_config('app.last', id::text, false); END $$;

DO $$ DECLARE n int; BEGIN SELECT setval('mark', id) INTO n FROM item ORDER BY id; END $$;
SELECT last_value FROM mark;
DO $$ DECLARE n int; BEGIN FOR n IN SELECT setval('mark', id) FROM item ORDER BY id LOOP EXIT WHEN n = 3; END LOOP; END $$;
SELECT last_value FROM mark;
DO $$ DECLARE n int; BEGIN FOR n IN EXECUTE 'SELECT setval(''mark'', id) FROM item ORDER BY id LIMIT 9' LOOP EXIT WHEN n = 4; END LOOP; END $$;
SELECT last_value FROM mark;
DO $$ DECLARE n int; c CURSOR FOR SELECT setval('mark', id) FROM item ORDER BY id DESC; BEGIN OPEN c; FETCH c INTO n; FETCH c INTO n; END $$;
SELECT last_value FROM mark;
DO $$ DECLARE c CURSOR FOR SELECT setval('mark', 99); BEGIN OPEN c; END $$;
SELECT last_value FROM mark;
DO $$ DECLARE s text; BEGIN SELECT note(id) INTO s FROM item ORDER BY id DESC; END $$;
SHOW app.last;
CREATE TABLE visited (id int);
DO $$ DECLARE n int; BEGIN
    INSERT INTO visited VALUES (0);
    FOR n IN SELECT setval('mark', id) FROM item WHERE id < 4 ORDER BY id LOOP INSERT INTO visited VALUES (n); COMMIT; END LOOP;
END $$;
SELECT last_value, (SELECT sum(id) FROM visited) FROM mark;

-- The body of a loop sees the setting of its own row, also after a block has been rolled back.
DO $$ DECLARE s text; seen text := ''; BEGIN
    FOR s IN SELECT set_config('app.last', id::text, false) FROM item ORDER BY id LOOP
        seen := seen || current_setting('app.last');
        BEGIN PERFORM 1 / 0; EXCEPTION WHEN division_by_zero THEN NULL; END;
        EXIT WHEN s = '3';
    END LOOP;
    PERFORM set_config('app.seen', seen, false);
END $$;
SHOW app.seen;
SHOW app.last;

BEGIN;
DECLARE marks CURSOR FOR WITH kept AS MATERIALIZED (TABLE item) SELECT id, setval('mark', 100 + id), note(id) FROM kept JOIN item USING (id) ORDER BY id;
DECLARE unread CURSOR FOR SELECT setval('mark', max(id)) FROM item;
DECLARE tested CURSOR FOR SELECT i FROM generate_series(1, 50) i WHERE setval('mark', i) % 7 = 0;
SELECT last_value FROM mark;
FETCH 2 marks;
SELECT last_value FROM mark;
MOVE 3 marks;
SELECT last_value FROM mark;
SHOW app.last;
FETCH 2 tested;
SELECT last_value FROM mark;
FETCH ALL marks;
COMMIT;
SELECT last_value FROM mark;

-- An effect that cannot wait for its reader is refused, and does not happen.
BEGIN;
SAVEPOINT sound;
-- expect: 0A000
DECLARE deep CURSOR FOR SELECT setval('mark', id) FROM item UNION ALL SELECT 0;
ROLLBACK TO sound;
-- expect: 0A000
DECLARE held CURSOR WITH HOLD FOR SELECT setval('mark', id) FROM item;
ROLLBACK;
SELECT last_value FROM mark;

-- A sequence may have gaps after a loop that is left early, but repeats nothing.
CREATE SEQUENCE counter;
DO $$ DECLARE n int; BEGIN
    FOR n IN SELECT nextval('counter') FROM generate_series(1, 100) LOOP EXIT; END LOOP;
    ASSERT n = 1 AND nextval('counter') > n;
END $$;

-- An error waits for its row.
CREATE FUNCTION shares(most int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE c CURSOR FOR SELECT 60 / (4 - i) FROM generate_series(1, 9) i; n int; seen text := ''; BEGIN
    OPEN c;
    FOR turn IN 1..most LOOP FETCH c INTO n; seen := seen || n || ' '; END LOOP;
    CLOSE c;
    RETURN seen;
EXCEPTION WHEN division_by_zero THEN RETURN seen || 'failed';
END $$;
SELECT shares(0), shares(3), shares(4);
DO $$ DECLARE n int; BEGIN SELECT i INTO n FROM generate_series(1, 5) i WHERE 6 / (3 - i) > 0; ASSERT n = 1; END $$;
DO $$ DECLARE n int; BEGIN SELECT i INTO n FROM generate_series(1, 5) i WHERE 6 / (3 - i) < 0; END $$;
DO $$ DECLARE n int; BEGIN SELECT 6 / (3 - id) INTO n FROM (SELECT id FROM item ORDER BY id) q; ASSERT n = 3; END $$;
DO $$ DECLARE n int; BEGIN FOR n IN SELECT i + 0 / (3000 - i) FROM generate_series(1, 4000) i LOOP EXIT WHEN n = 2500; END LOOP; END $$;
DO $$ DECLARE n int; BEGIN FOR n IN SELECT i + 0 / (3000 - i) FROM generate_series(1, 4000) i LOOP NULL; END LOOP; END $$;
BEGIN;
DECLARE shares CURSOR FOR SELECT 60 / (4 - id) FROM (SELECT id FROM item ORDER BY id) q;
FETCH 2 shares;
FETCH 1 shares;
FETCH 1 shares;
ROLLBACK;

-- It does so however many rows, or bytes, come before that row in a written order.
DO $$ DECLARE n int; BEGIN SELECT i INTO n FROM generate_series(1, 120000) i WHERE i + 0 / (110000 - i) > 109990; ASSERT n = 109991; END $$;
BEGIN;
DECLARE wide CURSOR FOR SELECT i + 0 / (30000 - i), repeat(md5(i::text), 6) FROM generate_series(1, 40000) i;
MOVE 29998 wide;
FETCH 1 wide;
FETCH 1 wide;
ROLLBACK;

-- An effect is found through any number of functions.
CREATE FUNCTION note_or_zero(id int DEFAULT 0) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN note(id); END $$;
CREATE FUNCTION note_through(id int) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN note_or_zero(id); END $$;
DO $$ DECLARE s text; BEGIN FOR s IN SELECT note_through(id) FROM item ORDER BY id LOOP EXIT WHEN s = '2'; END LOOP; END $$;
SHOW app.last;

-- OPEN makes no call. The first FETCH does, with the variables and the snapshot of the OPEN.
CREATE TABLE called (n bigint);
CREATE FUNCTION log_call(n bigint) RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN INSERT INTO called VALUES (n); RETURN 6 / n; END $$;
DO $$ DECLARE c refcursor; d refcursor; e CURSOR FOR SELECT * FROM log_call(1); BEGIN
    OPEN c FOR SELECT log_call(1);
    OPEN d FOR EXECUTE 'SELECT pg_advisory_lock($1)' USING 7311;
    OPEN e;
END $$;
SELECT count(*) FROM called;
SELECT pg_advisory_unlock(7311);
DO $$ DECLARE c refcursor; given int := 2; r record; BEGIN
    OPEN c FOR SELECT log_call(given) AS result, (SELECT count(*) FROM called) AS earlier;
    given := 3;
    INSERT INTO called VALUES (100);
    FETCH c INTO r;
    ASSERT r.result = 3 AND r.earlier = 0;
    FETCH c INTO r;
    ASSERT NOT FOUND AND (SELECT count(*) FROM called) = 2;
END $$;
DO $$ DECLARE c CURSOR FOR SELECT log_call(6) AS result; BEGIN FOR r IN c LOOP INSERT INTO called VALUES (r.result); END LOOP; END $$;
DO $$ DECLARE c CURSOR FOR SELECT log_call(0); n int; BEGIN
    OPEN c;
    BEGIN FETCH c INTO n; EXCEPTION WHEN division_by_zero THEN NULL; END;
    FETCH c INTO n;
END $$;
SELECT n FROM called ORDER BY n;
CREATE FUNCTION refuse() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'refused'; END $$;
DO $$ DECLARE c CURSOR FOR SELECT refuse(); BEGIN OPEN c; END $$;
