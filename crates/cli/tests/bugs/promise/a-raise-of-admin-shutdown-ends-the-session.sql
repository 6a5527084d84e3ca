-- A RAISE with the code 57P01 that no handler catches ends the session. In PostgreSQL it is an error like any other.
DO $$ BEGIN RAISE SQLSTATE '57P01'; END $$;
SELECT 1;
