-- A cursor's rows are computed before they are fetched. A fetch is refused where that could show.
CREATE TABLE orders (id int, at timestamptz);
INSERT INTO orders SELECT 1, '2024-01-31 20:00+00' FROM generate_series(1, 3);

-- PostgreSQL too computes ahead: ten rows for a function's loop, and all of them at a commit.
CREATE FUNCTION days() RETURNS SETOF date LANGUAGE plpgsql AS $$ DECLARE d date; BEGIN FOR d IN SELECT at::date FROM orders LOOP SET LOCAL TimeZone = 'Asia/Tokyo'; RETURN NEXT d; END LOOP; END $$;
SELECT * FROM days();
DECLARE held CURSOR WITH HOLD FOR SELECT at::date FROM orders;

BEGIN;
SET LOCAL app.depot = 'north';
DECLARE days CURSOR FOR SELECT at::date FROM orders;
DECLARE instants CURSOR FOR SELECT at, at < now() FROM orders;
DECLARE sorted CURSOR FOR SELECT at::date FROM orders ORDER BY 1;
DECLARE depots CURSOR FOR SELECT current_setting('app.depot') FROM orders;
SET LOCAL DateStyle = 'ISO, DMY';
FETCH days;
FETCH sorted;
SET LOCAL TimeZone = 'Asia/Tokyo';
FETCH instants;
FETCH sorted;
FETCH depots;
FETCH held;
SET LOCAL app.depot = 'south';
SAVEPOINT s;
-- expect: 0A000
FETCH days;
ROLLBACK TO s;
-- expect: 0A000
FETCH depots;
ROLLBACK;
CLOSE held;
