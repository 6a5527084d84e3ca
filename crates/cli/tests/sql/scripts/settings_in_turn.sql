-- A set_config holds for what stands to its right, and not to its left.
SELECT to_timestamp(1706731200)::date, set_config('TimeZone', 'Asia/Tokyo', true), to_timestamp(1706731200)::date;
SELECT to_timestamp(0)::text, set_config('TimeZone', 'Asia/Tokyo', true), to_timestamp(0)::text, set_config('TimeZone', 'Europe/Paris', true), to_timestamp(0)::text;
