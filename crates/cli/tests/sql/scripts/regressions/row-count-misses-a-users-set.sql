-- An expression that calls a user's set-returning function sets ROW_COUNT, as any query does.
CREATE SCHEMA aside;
CREATE FUNCTION upto(n int) RETURNS SETOF int LANGUAGE sql AS 'SELECT generate_series(1, n)';
CREATE FUNCTION upto(n int, m int) RETURNS int LANGUAGE sql AS 'SELECT n + m';
CREATE FUNCTION aside.upto(n int) RETURNS int LANGUAGE sql AS 'SELECT n';
CREATE FUNCTION once(n int DEFAULT 7) RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN NEXT n; END $$;
CREATE FUNCTION mixed(n int) RETURNS SETOF int LANGUAGE sql AS 'SELECT n';
CREATE FUNCTION mixed(n text) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION counts() RETURNS text LANGUAGE plpgsql AS $$
DECLARE x int; n int; seen text := '';
BEGIN
    PERFORM generate_series(1, 3); x := upto(0); GET DIAGNOSTICS n = ROW_COUNT; seen := seen || n;
    PERFORM generate_series(1, 3); x := 1 + public.upto(1); GET DIAGNOSTICS n = ROW_COUNT; seen := seen || n;
    PERFORM generate_series(1, 3); x := upto(1, 2); GET DIAGNOSTICS n = ROW_COUNT; seen := seen || n;
    PERFORM generate_series(1, 3); x := aside.upto(1); GET DIAGNOSTICS n = ROW_COUNT; seen := seen || n;
    PERFORM generate_series(1, 3); IF once() = 7 THEN END IF; GET DIAGNOSTICS n = ROW_COUNT; seen := seen || n;
    PERFORM generate_series(1, 3); x := mixed('a'::text) + upto(0); GET DIAGNOSTICS n = ROW_COUNT; seen := seen || n;
    x := mixed(1); PERFORM generate_series(1, 3); GET DIAGNOSTICS n = ROW_COUNT; seen := seen || n;
    RETURN seen;
END $$;
SELECT counts();

-- Only the argument's type tells whether this call returns a set.
-- expect: 0A000
DO $$ DECLARE x int; BEGIN PERFORM generate_series(1, 3); x := mixed(1); GET DIAGNOSTICS x = ROW_COUNT; END $$;
