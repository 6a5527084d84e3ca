-- A set_config holds for what stands to its right, and not to its left.
CREATE FUNCTION day_of(at timestamptz) RETURNS date LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN at::date; END $$;
SELECT to_timestamp(1706731200)::date, set_config('TimeZone', 'Asia/Tokyo', true), to_timestamp(1706731200)::date;
SELECT to_timestamp(0)::text, set_config('TimeZone', 'Asia/Tokyo', true), to_timestamp(0)::text, set_config('TimeZone', 'Europe/Paris', true), to_timestamp(0)::text;
SELECT day_of('2024-01-31 20:00'), set_config('TimeZone', 'Asia/Tokyo', true), day_of('2024-01-31 20:00');
