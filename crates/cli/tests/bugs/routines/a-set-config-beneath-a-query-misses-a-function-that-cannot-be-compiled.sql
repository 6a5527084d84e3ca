-- A `set_config` in a FROM item, or one whose value comes from a row, sets the time zone. A function that uses EXECUTE gives the day of the old zone.
--
-- Promise: a change of a setting is seen by the rest of its statement.
-- Cause: the session calls such a function before the plan runs. `note_time_setting` in crates/sql/src/routine/interpreted.rs
-- gives it only the changes that its own select list makes for all rows alike.
-- Control: the first query.
SET timezone = 'UTC';
CREATE TABLE office AS SELECT 'Asia/Tokyo' AS zone;
CREATE FUNCTION day_of(moment timestamptz) RETURNS text LANGUAGE plpgsql AS $$
DECLARE day date; BEGIN EXECUTE 'SELECT $1::date' INTO day USING moment; RETURN day; END $$;
SELECT set_config('TimeZone', 'Asia/Tokyo', true), day_of('2024-01-31 20:00+00') FROM office;
SELECT set_config('TimeZone', zone, true), day_of('2024-01-31 20:00+00') FROM office;
SELECT day_of('2024-01-31 20:00+00') FROM (SELECT set_config('TimeZone', 'Asia/Tokyo', true)) s;
