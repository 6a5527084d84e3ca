-- SELECT INTO, and a SQL function that returns one value, read only the first row, but moved a sequence for all of them.
CREATE TABLE item AS SELECT generate_series(1, 9) AS id;
CREATE SEQUENCE counter;
DO $$ DECLARE n int; BEGIN SELECT nextval('counter') INTO n FROM item; END $$;
SELECT currval('counter');
DO $$ DECLARE n int; BEGIN SELECT setval('counter', 10 * id) INTO n FROM item ORDER BY id DESC; END $$;
SELECT last_value FROM counter;
DO $$ DECLARE n int; BEGIN SELECT nextval('counter') INTO STRICT n FROM generate_series(1, 9); END $$;
SELECT last_value FROM counter;
CREATE FUNCTION drawn() RETURNS bigint LANGUAGE sql AS $$ SELECT 1; SELECT nextval('counter') FROM item $$;
SELECT drawn();
SELECT currval('counter');
-- These read every row.
DO $$ DECLARE n int; BEGIN PERFORM nextval('counter') FROM item; EXECUTE 'SELECT nextval(''counter'') FROM item' INTO n; END $$;
SELECT currval('counter');
