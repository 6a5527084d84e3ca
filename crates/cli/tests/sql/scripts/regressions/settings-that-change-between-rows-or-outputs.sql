-- Defaults, and functions that are called before their statement, go by another time zone than that of their place.
-- Promise: a change of a setting is seen by the rest of its statement, and by nothing before it.
-- Cause: the session makes its calls first, and leaves defaults and a view's `set_config` to the plan.
SET timezone = 'UTC';
CREATE FUNCTION day_of(moment timestamptz) RETURNS text LANGUAGE plpgsql AS $$
DECLARE day date; BEGIN EXECUTE 'SELECT $1::date' INTO day USING moment; RETURN day; END $$;
CREATE FUNCTION go_to(zone text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('timezone', zone, true); RETURN length(zone); END $$;
CREATE TABLE booked (id serial, day date DEFAULT timestamptz '2024-01-31 20:00+00', office int, spelled text DEFAULT day_of('2024-01-31 20:00+00'));
INSERT INTO booked (office) VALUES (1), (go_to('Asia/Tokyo')), (3), (go_to('UTC')), (5);
INSERT INTO booked (day, office) VALUES (DEFAULT, 1), (DEFAULT, go_to('Asia/Tokyo')), (DEFAULT, 3);
SELECT * FROM booked ORDER BY id;
CREATE TABLE office AS SELECT 'Asia/Tokyo' AS zone;
CREATE VIEW days (before, zone, after) AS
SELECT day_of('2024-01-31 20:00+00'), 'in ' || set_config('TimeZone', (SELECT zone FROM office), true), day_of('2024-01-31 20:00+00');
TABLE days;
SHOW timezone;
SELECT set_config('TimeZone', 'Asia/Tokyo', true), day_of('2024-01-31 20:00') FROM office;
SELECT set_config('TimeZone', 'Nowhere', true), day_of('2024-01-31 20:00') FROM office;
