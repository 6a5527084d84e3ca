-- The rest of a statement sees a setting that it has changed. Its literals keep the values that they had.
SET timezone = 'UTC';
CREATE FUNCTION go_east() RETURNS int LANGUAGE plpgsql AS $$ BEGIN SET timezone = 'Asia/Tokyo'; RETURN 1; END $$;
SELECT go_east(), timestamptz '2020-01-01 00:00+00'::text, timestamptz '2020-01-01 00:00+00';
SHOW timezone;
SET timezone = 'UTC';
CREATE TABLE stamp (id int, day date, at timestamptz);
INSERT INTO stamp VALUES (go_east(), timestamptz '2020-01-01 20:00'::date, '2020-01-01 20:00');
TABLE stamp;
SET timezone = 'UTC';
SELECT current_setting('timezone'), set_config('TimeZone', 'Asia/Tokyo', false), timestamptz '2020-01-01 20:00'::text, timestamptz '2020-01-01 20:00';
SELECT set_config('datestyle', 'ISO, DMY', false), '01/02/2020'::text::date, date '01/02/2020';
CREATE FUNCTION month_first() RETURNS int LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('datestyle', 'ISO, MDY', false); RETURN 1; END $$;
SELECT month_first(), '01/02/2020'::text::date, date '01/02/2020';
SELECT set_config('quote_all_identifiers', 'on', true), format('%I', 'a');
CREATE PROCEDURE go_west(OUT at timestamptz) LANGUAGE plpgsql AS $$ BEGIN SET timezone = 'America/Lima'; at := '2020-01-01 00:00+00'; END $$;
CALL go_west(NULL);
DO $$ DECLARE zone text; shown text; BEGIN
    SELECT set_config('timezone', 'Asia/Tokyo', false), timestamptz '2020-01-01 00:00+00'::text INTO zone, shown;
    ASSERT shown = '2020-01-01 09:00:00+09';
END $$;

-- A function's own setting ends with it.
CREATE FUNCTION visit_paris() RETURNS int LANGUAGE plpgsql SET timezone = 'Europe/Paris' AS $$ BEGIN RETURN 1; END $$;
SELECT visit_paris(), timestamptz '2020-01-01 00:00+00'::text;

-- Among the rows of a relation, a change is refused if the query depends on that setting.
SELECT set_config('timezone', 'UTC', false), id FROM stamp;
SELECT set_config('timezone', 'UTC', false), set_config('app.at', at::text, false) FROM stamp;
-- expect: 0A000
SELECT set_config('timezone', 'Asia/Tokyo', false), at::date FROM stamp;
CREATE FUNCTION day_in_tokyo(at timestamptz) RETURNS date LANGUAGE plpgsql AS $$ BEGIN PERFORM set_config('timezone', 'Asia/Tokyo', false); RETURN at::date; END $$;
-- expect: 0A000
SELECT day_in_tokyo(at) FROM stamp;
SHOW timezone;

CREATE SCHEMA elsewhere;
CREATE ROLE clerk_of_zones;
CREATE FUNCTION move_house() RETURNS int LANGUAGE plpgsql AS $$ BEGIN SET LOCAL search_path = elsewhere; RETURN 1; END $$;
CREATE FUNCTION step_down() RETURNS int LANGUAGE plpgsql AS $$ BEGIN SET LOCAL ROLE clerk_of_zones; RETURN 1; END $$;
SELECT move_house(), current_schema();
SELECT step_down(), current_user;
