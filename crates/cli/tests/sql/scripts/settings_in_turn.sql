-- A change of a setting holds for what stands to its right, and not to its left.
CREATE FUNCTION go_east() RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN set_config('TimeZone', 'Asia/Tokyo', true); END $$;
CREATE FUNCTION day_first() RETURNS text LANGUAGE plpgsql AS $$ BEGIN SET LOCAL DateStyle = 'DMY'; RETURN ''; END $$;
CREATE FUNCTION day_of(at timestamptz) RETURNS date LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN at::date; END $$;
CREATE TABLE scan AS SELECT timestamptz '2024-01-31 20:00+00' AS at;
CREATE TABLE seen (before date, zone text, after date);
SELECT to_timestamp(1706731200)::date, go_east(), to_timestamp(1706731200)::date;
SELECT to_timestamp(1706731200)::date || go_east() || to_timestamp(1706731200)::date;
SELECT day_of('2024-01-31 20:00'), go_east(), day_of('2024-01-31 20:00');
SELECT (SELECT at FROM scan)::date, go_east(), (SELECT at FROM scan)::date;
SELECT (SELECT at::date FROM scan), go_east(), (SELECT at::date FROM scan);
SELECT '01/02/2024'::text::date, day_first(), '01/02/2024'::text::date;
INSERT INTO seen VALUES (to_timestamp(1706731200)::date, go_east(), to_timestamp(1706731200)::date);
SELECT * FROM seen;
SELECT to_timestamp(1706731200)::date, set_config('TimeZone', 'Asia/Tokyo', true), to_timestamp(1706731200)::date;
SELECT to_timestamp(0)::text, set_config('TimeZone', 'Asia/Tokyo', true), to_timestamp(0)::text, set_config('TimeZone', 'Europe/Paris', true), to_timestamp(0)::text;
SELECT day_of('2024-01-31 20:00'), set_config('TimeZone', 'Asia/Tokyo', true), day_of('2024-01-31 20:00');
