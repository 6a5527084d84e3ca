-- In a view, a function to the right of a set_config computes its day in the old time zone.
-- Promise: a result equals PostgreSQL's.
-- Cause: the session called the function before the plan made the change.
-- Control: outside a view the same query agrees, in a-function-beside-a-set-config-has-the-zone-of-its-place.sql.
-- It is now refused.
CREATE FUNCTION day_of(at timestamptz) RETURNS date LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN at::date; END $$;
CREATE VIEW days (before, zone, after) AS SELECT day_of('2024-01-31 20:00+00'), set_config('TimeZone', 'Asia/Tokyo', true), day_of('2024-01-31 20:00+00');
-- expect: 0A000
TABLE days;
