-- Defaults, and functions that are called before their statement, go by another time zone than that of their place.
-- Promise: a change of a setting is seen by the rest of its statement, and by nothing before it.
-- Cause: the session makes its calls first, and leaves defaults and a view's `set_config` to the plan.
-- A query over rows, or a view, that changes the zone of such a function is now refused.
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
-- expect: 0A000
TABLE days;
SHOW timezone;
-- expect: 0A000
SELECT set_config('TimeZone', 'Asia/Tokyo', true), day_of('2024-01-31 20:00') FROM office;
SELECT set_config('TimeZone', 'Nowhere', true), day_of('2024-01-31 20:00') FROM office;
-- Aggregates, windows and keys are computed before the list's `set_config`.
-- expect: 0A000
SELECT set_config('TimeZone', 'Asia/Tokyo', true), count(*) FILTER (WHERE day_of('2024-01-31 20:00+00') = '2024-01-31') FROM office;
-- expect: 0A000
SELECT set_config('TimeZone', 'Asia/Tokyo', true), max(day_of('2024-01-31 20:00+00')) OVER (), day_of('2024-01-31 20:00+00') FROM office;
-- expect: 0A000
SELECT set_config('TimeZone', 'Asia/Tokyo', true), day_of('2024-01-31 20:00+00') FROM office GROUP BY 2;
-- expect: 0A000
SELECT set_config('TimeZone', 'Asia/Tokyo', true), day_of('2024-01-31 20:00+00') AS day FROM office ORDER BY day;
-- expect: 0A000
SELECT set_config('TimeZone', 'Asia/Tokyo', true), day_of('2024-01-31 20:00+00') FROM office ORDER BY day_of('2024-01-31 20:00+00');
-- expect: 0A000
SELECT set_config('TimeZone', 'Asia/Tokyo', true) FROM office HAVING day_of('2024-01-31 20:00+00') = '2024-01-31' OR count(*) = 0;
SELECT (SELECT count(*) FROM (SELECT set_config('TimeZone', 'Asia/Tokyo', true), day_of('2024-01-31 20:00+00') FROM office WHERE zone = '') none),
    day_of('2024-01-31 20:00+00');
CREATE FUNCTION act_as(who text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('app.clerk', who, true); RETURN 1; END $$;
CREATE FUNCTION act_as_c() RETURNS int LANGUAGE plpgsql AS $$ BEGIN SET LOCAL app.clerk = 'c'; RETURN 2; END $$;
SET app.clerk = 'nobody';
CREATE TABLE signed (clerk text DEFAULT current_setting('app.clerk'), n int, zone text DEFAULT upper(current_setting('timezone')));
INSERT INTO signed (n) VALUES (0), (act_as('a')), (go_to('Asia/Tokyo')), (act_as('b')) RETURNING *;
INSERT INTO signed (n) VALUES (0), (act_as_c()) RETURNING *;
INSERT INTO signed (n) VALUES (act_as('d')) RETURNING *;
