-- A RAISE of 57P01 is an error like any other, also if its call is made before the rest of the statement.
CREATE TABLE item AS SELECT generate_series(1, 9) AS id;
CREATE FUNCTION shut() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RAISE SQLSTATE '57P01'; END $$;
SELECT id FROM item LIMIT shut();
SELECT 1;
CREATE FUNCTION look_and_shut() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN PERFORM FROM item; RAISE SQLSTATE '57P01'; END $$;
SELECT look_and_shut() FROM item;
ALTER TABLE item ADD shut int DEFAULT shut();
SELECT 1;
