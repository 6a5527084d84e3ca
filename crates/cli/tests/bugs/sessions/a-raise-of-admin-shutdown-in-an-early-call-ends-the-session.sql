-- A RAISE of 57P01 still ends the session if its call is made before the rest of the statement. In PostgreSQL it is an error like any other.
CREATE TABLE item AS SELECT generate_series(1, 9) AS id;
CREATE FUNCTION shut() RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN RAISE SQLSTATE '57P01'; END $$;
SELECT id FROM item LIMIT shut();
SELECT 1;
