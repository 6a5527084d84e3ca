-- A select list sets the time zone. A function in an aggregate or a key goes by the new zone, though it is computed before the list.
-- So does the same call in an outer query, even if no row reaches the `set_config`.
--
-- Promise: a change of a setting happens for exactly the rows that its reader takes, and is seen by the rest of the statement.
-- Cause: the change was given to every call that is written to its right.
-- A query that makes the change is now refused.
SET timezone = 'UTC';
CREATE TABLE parcel AS SELECT generate_series(1, 3) AS id;
CREATE FUNCTION day_of(moment timestamptz) RETURNS text LANGUAGE plpgsql AS $$
DECLARE day date; BEGIN EXECUTE 'SELECT $1::date' INTO day USING moment; RETURN day; END $$;
-- expect: 0A000
SELECT set_config('TimeZone', 'Asia/Tokyo', true), day_of('2024-01-31 20:00+00') FROM parcel;
-- expect: 0A000
SELECT set_config('TimeZone', 'Asia/Tokyo', true), count(*) FILTER (WHERE day_of('2024-01-31 20:00+00') = '2024-01-31') FROM parcel;
-- expect: 0A000
SELECT set_config('TimeZone', 'Asia/Tokyo', true), max(day_of('2024-01-31 20:00+00')) OVER () FROM parcel;
-- expect: 0A000
SELECT set_config('TimeZone', 'Asia/Tokyo', true), day_of('2024-01-31 20:00+00') FROM parcel WHERE id = 1 GROUP BY 2;
SELECT day_of('2024-01-31 20:00+00')
FROM (SELECT set_config('TimeZone', 'Asia/Tokyo', true), day_of('2024-01-31 20:00+00') FROM parcel LIMIT 0) s RIGHT JOIN parcel ON true;
