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
