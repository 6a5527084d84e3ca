-- The statement that calls a function goes on in the time zone that it began with, although the function has set another.
SET timezone = 'UTC';
CREATE FUNCTION go_east() RETURNS int LANGUAGE plpgsql AS $$ BEGIN SET timezone = 'Asia/Tokyo'; RETURN 1; END $$;
SELECT go_east(), timestamptz '2020-01-01 00:00+00'::text, timestamptz '2020-01-01 00:00+00';
SHOW timezone;
