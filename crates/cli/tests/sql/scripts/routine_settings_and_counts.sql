-- An expression that needs a query sets ROW_COUNT, and no other does.
CREATE TABLE item AS SELECT generate_series(1, 2) AS k;
CREATE FUNCTION counts() RETURNS text LANGUAGE plpgsql AS $$
DECLARE x int; n int; seen text := '';
BEGIN
    PERFORM * FROM item; x := k FROM item WHERE k = 7; GET DIAGNOSTICS n = ROW_COUNT; seen := seen || n || found;
    PERFORM * FROM item; x := k FROM item WHERE k = 1; GET DIAGNOSTICS n = ROW_COUNT; seen := seen || n;
    PERFORM * FROM item; x := 1 + (SELECT k FROM item WHERE k = 7); GET DIAGNOSTICS n = ROW_COUNT; seen := seen || n;
    PERFORM * FROM item; x := abs(1); GET DIAGNOSTICS n = ROW_COUNT; seen := seen || n;
    PERFORM * FROM item; IF EXISTS (SELECT FROM item) THEN END IF; GET DIAGNOSTICS n = ROW_COUNT; seen := seen || n;
    PERFORM * FROM item; IF found THEN END IF; GET DIAGNOSTICS n = ROW_COUNT; seen := seen || n;
    PERFORM * FROM item; x := count(*); GET DIAGNOSTICS n = ROW_COUNT; seen := seen || n;
    PERFORM * FROM item; x := 1 + row_number() OVER (); GET DIAGNOSTICS n = ROW_COUNT; seen := seen || n;
    PERFORM * FROM item; x := generate_series(1, 0); GET DIAGNOSTICS n = ROW_COUNT; seen := seen || n;
    RETURN seen;
END $$;
SELECT counts();

-- A plain SET outlasts the SET clauses of the functions around it, and their caller's SET LOCAL.
CREATE PROCEDURE paris() LANGUAGE plpgsql SET timezone = 'Asia/Tokyo' AS $$ BEGIN SET timezone = 'Europe/Paris'; END $$;
CREATE PROCEDURE rome() LANGUAGE plpgsql SET timezone = 'Asia/Tokyo' AS $$ BEGIN SET timezone = 'Europe/Rome'; SET LOCAL timezone = 'Europe/Oslo'; END $$;
CREATE PROCEDURE nested() LANGUAGE plpgsql SET timezone = 'Asia/Seoul' AS $$ BEGIN CALL paris(); END $$;
CREATE PROCEDURE undone() LANGUAGE plpgsql SET timezone = 'Asia/Seoul' AS $$ BEGIN CALL rome(); RAISE 'no'; EXCEPTION WHEN OTHERS THEN END $$;
BEGIN;
SET LOCAL timezone = 'America/Lima';
CALL undone();
SHOW timezone;
CALL paris();
SHOW timezone;
CALL rome();
SHOW timezone;
COMMIT;
SHOW timezone;
BEGIN;
SET LOCAL timezone = 'America/Lima';
CALL nested();
SHOW timezone;
COMMIT;
RESET timezone;
