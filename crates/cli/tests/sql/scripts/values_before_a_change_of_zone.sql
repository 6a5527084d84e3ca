-- What stands to the left of a call goes by the settings from before it.
CREATE FUNCTION go_east() RETURNS int LANGUAGE plpgsql AS $$ BEGIN SET LOCAL TIME ZONE 'Asia/Tokyo'; RETURN 1; END $$;
CREATE FUNCTION by_another() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN go_east(); END $$;
CREATE FUNCTION day_first() RETURNS int LANGUAGE plpgsql AS $$ BEGIN EXECUTE 'SET LOCAL datestyle = ''ISO, DMY'''; RETURN 1; END $$;
CREATE FUNCTION one() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$;
CREATE TABLE event (at timestamptz);
CREATE TABLE booked (day date DEFAULT timestamptz '2024-01-31 20:00+00', id serial, office int, later date, note text);
CREATE SEQUENCE number;
SET timezone = 'UTC';
INSERT INTO event VALUES ('2024-01-31 20:00+00');
INSERT INTO booked (office) VALUES (by_another()) RETURNING *;
INSERT INTO booked (later, office, day) VALUES (timestamptz '2024-01-31 20:00+00', go_east(), timestamptz '2024-01-31 20:00+00') RETURNING *;
INSERT INTO booked (day, office) VALUES (timestamptz '2024-01-31 20:00+00', 7), (timestamptz '2024-01-31 20:00+00', go_east()), (timestamptz '2024-01-31 20:00+00', 8) RETURNING *;
INSERT INTO booked (day, office) VALUES ((SELECT max(at) FROM event), one() + go_east()) RETURNING *;
INSERT INTO booked (day, office, later) VALUES ('01/02/2024'::text::date, day_first(), '01/02/2024'::text::date) RETURNING *;
INSERT INTO booked (note) VALUES (concat_ws(' ', to_char(timestamptz '2024-01-31 20:00+00', 'DD'), nextval('number'), extract(day FROM timestamptz '2024-01-31 20:00+00'),
    go_east(), to_char(timestamptz '2024-01-31 20:00+00', 'DD'))) RETURNING *;
INSERT INTO booked (note) VALUES (concat_ws(' ', (SELECT max(at::date) FROM event), set_config('timezone', 'Asia/Tokyo', true), one())) RETURNING *;
INSERT INTO booked (note) VALUES (concat_ws(' ', coalesce(NULL, nextval('number')), format('%s', coalesce(NULL, nextval('number'))), go_east())) RETURNING *;
INSERT INTO booked (note) VALUES (upper(format('%s', 'é' COLLATE "C.utf8") || go_east())) RETURNING *;
RESET timezone;
