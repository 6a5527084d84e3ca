-- A function of constants is called before its query runs. So the query may not change what it has read, wherever the two stand.
CREATE SEQUENCE ticket;
CREATE TABLE tenant AS SELECT generate_series(1, 2) AS id, timestamptz '2024-01-31 20:00+00' AS since;
CREATE FUNCTION last_ticket() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN currval('ticket'); END $$;
CREATE FUNCTION tenant() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN RETURN current_setting('app.tenant')::int; END $$;
CREATE FUNCTION answer() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN 2; END $$;
CREATE FUNCTION first_day() RETURNS text LANGUAGE plpgsql AS $$ DECLARE day text; BEGIN EXECUTE 'SELECT min(since)::text FROM tenant' INTO day; RETURN day; END $$;
CREATE FUNCTION month_of(day text) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN extract(month FROM day::date); END $$;
SET app.tenant = 1;
SET timezone = 'UTC';
-- expect: 0A000
SELECT set_config('app.tenant', '2', false), tenant() FROM tenant;
-- expect: 0A000
SELECT tenant(), set_config('app.tenant', '2', false) FROM tenant;
-- expect: 0A000
SELECT set_config('app.tenant', '2', false), tenant() FROM tenant ORDER BY 1, 2;
-- expect: 0A000
SELECT set_config('app.tenant', '2', false), tenant() FROM tenant GROUP BY 1, 2;
-- expect: 0A000
SELECT set_config('app.tenant', '2', false), tenant() + count(*) FROM tenant;
-- expect: 0A000
SELECT set_config('app.tenant', '2', false) FROM tenant WHERE id = tenant();
-- expect: 0A000
SELECT ROW(set_config('app.tenant', '2', false), 1), tenant();
-- expect: 0A000
SELECT first_day(), set_config('timezone', 'Asia/Tokyo', false) FROM tenant;
-- expect: 0A000
SELECT month_of('1/2/2024'), set_config('datestyle', 'ISO, DMY', false) FROM tenant;
SELECT current_setting('app.tenant'), current_setting('timezone'), current_setting('datestyle');
SELECT ROW(nextval('ticket'), 1)::text, last_ticket();
-- expect: 0A000
SELECT ROW(nextval('ticket'), 1), last_ticket();
-- expect: 0A000
WITH drawn AS (SELECT nextval('ticket')) SELECT (TABLE drawn), last_ticket();
SELECT last_ticket(), ROW(nextval('ticket'), 1), answer();

-- These miss nothing.
SELECT set_config('app.tenant', '1', false), set_config('app.other', 'x', false), tenant() FROM tenant;
SELECT set_config('timezone', 'Asia/Tokyo', true) FROM tenant WHERE id = answer();
SELECT tenant(), set_config('app.tenant', '2', false), tenant();
