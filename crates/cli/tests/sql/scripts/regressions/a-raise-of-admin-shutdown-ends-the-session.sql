-- A RAISE with the code 57P01 that no handler caught ended the session. In PostgreSQL it is an error like any other.
DO $$ BEGIN RAISE SQLSTATE '57P01'; END $$;
SELECT 1;
DO $$ BEGIN RAISE SQLSTATE '57P01'; EXCEPTION WHEN OTHERS THEN RAISE; END $$;
CREATE TABLE item AS SELECT generate_series(1, 9) AS id;
CREATE FUNCTION shut(id int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN IF id > 5 THEN RAISE SQLSTATE '57P01' USING MESSAGE = id; END IF; RETURN id; END $$;
SELECT shut(9);
SELECT shut(id) FROM item;
INSERT INTO item SELECT shut(id) FROM item;
BEGIN;
INSERT INTO item VALUES (0);
DECLARE late CURSOR FOR SELECT shut(id) FROM item;
SAVEPOINT sound;
FETCH ALL FROM late;
ROLLBACK TO sound;
COMMIT;
SELECT count(*) FROM item;
