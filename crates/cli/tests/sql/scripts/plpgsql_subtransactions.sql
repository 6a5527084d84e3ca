-- A function's own handler does not see the cast of its result.
CREATE FUNCTION parsed(text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN $1; EXCEPTION WHEN OTHERS THEN RETURN -1; END $$;
SELECT parsed('7');
SELECT parsed('seven');

-- A cursor ends with the block in which it was opened, if that is rolled back.
CREATE FUNCTION fetched(is_early bool) RETURNS int LANGUAGE plpgsql AS $$
DECLARE c CURSOR FOR SELECT 5; n int;
BEGIN
    IF is_early THEN OPEN c; END IF;
    BEGIN
        IF NOT is_early THEN OPEN c; END IF;
        RAISE division_by_zero;
    EXCEPTION WHEN division_by_zero THEN NULL;
    END;
    FETCH c INTO n;
    CLOSE c;
    RETURN n;
END $$;
SELECT fetched(true);
SELECT fetched(false);

-- A loop over the rows of a write cannot commit.
CREATE TABLE t AS SELECT 1 AS n;
DO $$ DECLARE r record; BEGIN FOR r IN UPDATE t SET n = n + 1 RETURNING n LOOP COMMIT; END LOOP; END $$;
DO $$ DECLARE r record; BEGIN FOR r IN UPDATE t SET n = n + 10 RETURNING n LOOP NULL; END LOOP; COMMIT; END $$;
DO $$ DECLARE r record; BEGIN FOR r IN WITH u AS (UPDATE t SET n = n + 1 RETURNING n) TABLE u LOOP COMMIT; END LOOP; END $$;
CREATE PROCEDURE commits() LANGUAGE plpgsql AS 'BEGIN COMMIT; END';
DO $$ DECLARE r record; BEGIN FOR r IN UPDATE t SET n = n + 1 RETURNING n LOOP CALL commits(); END LOOP; END $$;
TABLE t;
