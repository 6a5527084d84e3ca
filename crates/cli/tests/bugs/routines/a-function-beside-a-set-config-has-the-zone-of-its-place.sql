-- The control of a-set-config-in-a-view-misses-a-function-to-its-right.sql. It joins settings_in_turn.sql once that is mended,
-- since the scripts also run as views.
CREATE FUNCTION day_of(at timestamptz) RETURNS date LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN at::date; END $$;
SELECT day_of('2024-01-31 20:00'), set_config('TimeZone', 'Asia/Tokyo', true), day_of('2024-01-31 20:00');
