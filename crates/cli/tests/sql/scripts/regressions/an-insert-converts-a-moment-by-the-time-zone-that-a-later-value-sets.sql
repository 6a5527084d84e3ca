-- An INSERT puts a moment in a column of dates, and a later value of the row calls a function that sets the time zone.
-- The moment is converted in the new zone, so another day is stored.
-- Promise: a result equals PostgreSQL's, which converts each value before it computes the next.
-- Cause: the session makes the call first, and computes the other values and their casts afterwards.
-- The first INSERT has the cast written out.
CREATE TABLE booked (day date, office int);
CREATE FUNCTION enter_tokyo() RETURNS int LANGUAGE plpgsql AS $$
BEGIN
    PERFORM set_config('timezone', 'Asia/Tokyo', true);
    RETURN 1;
END $$;
SET timezone = 'UTC';
INSERT INTO booked VALUES (timestamptz '2020-01-01 23:00+0'::date, enter_tokyo()) RETURNING day;
INSERT INTO booked VALUES (timestamptz '2020-01-01 23:00+0', enter_tokyo()) RETURNING day;
RESET timezone;
