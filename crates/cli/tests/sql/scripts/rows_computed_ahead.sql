-- A cursor's rows are computed before they are fetched. A fetch is refused where that could show.
CREATE TABLE orders (id int, at timestamptz);
INSERT INTO orders SELECT 1, '2024-01-31 20:00+00' FROM generate_series(1, 3);
CREATE TABLE charge (id int, amount int);
CREATE TABLE note (amount bigint);
CREATE FUNCTION spent(who int) RETURNS bigint LANGUAGE sql AS 'SELECT coalesce(sum(amount), 0) FROM charge WHERE id = who';
CREATE FUNCTION spent_before(who int) RETURNS bigint LANGUAGE sql STABLE AS 'SELECT coalesce(sum(amount), 0) FROM charge WHERE id = who';
CREATE FUNCTION charges() RETURNS bigint LANGUAGE plpgsql AS $$ DECLARE n bigint; BEGIN EXECUTE 'SELECT count(*) FROM charge' INTO n; RETURN n; END $$;

BEGIN;
DECLARE inlined CURSOR FOR SELECT spent(id) FROM orders;
DECLARE shared CURSOR FOR SELECT charges() FROM orders;
DECLARE filtered CURSOR FOR SELECT id FROM orders WHERE spent(id) > 0;
DECLARE unmoved CURSOR FOR SELECT spent_before(id) FROM orders;
DECLARE finished CURSOR FOR SELECT spent(id) FROM orders;
INSERT INTO note VALUES (1);
FETCH inlined;
FETCH shared;
FETCH 3 FROM finished;
INSERT INTO charge VALUES (1, 60);
FETCH unmoved;
FETCH finished;
SAVEPOINT s;
-- expect: 0A000
FETCH inlined;
ROLLBACK TO s;
-- expect: 0A000
FETCH shared;
ROLLBACK TO s;
-- expect: 0A000
FETCH filtered;
ROLLBACK;

INSERT INTO charge VALUES (1, 60);
BEGIN;
DECLARE c CURSOR FOR SELECT spent(id) FROM orders;
SAVEPOINT s;
DELETE FROM charge;
ROLLBACK TO s;
FETCH c;
TRUNCATE charge;
-- expect: 0A000
FETCH c;
ROLLBACK;

-- PostgreSQL too computes ahead: ten rows for a function's loop, and all of them at a commit.
CREATE FUNCTION charge_all() RETURNS void LANGUAGE plpgsql AS $$ DECLARE n bigint; BEGIN FOR n IN SELECT spent(id) FROM orders LOOP INSERT INTO charge VALUES (1, n); END LOOP; END $$;
SELECT charge_all();
SELECT amount FROM charge;
DO $$ DECLARE n bigint; BEGIN FOR n IN SELECT spent(id) FROM orders LOOP COMMIT; INSERT INTO charge VALUES (1, n); END LOOP; END $$;
SELECT amount FROM charge;
-- And a function in FROM, in a subquery of its own or in a condition beneath a sort is done by the first row.
CREATE FUNCTION charged() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM charge';
CREATE FUNCTION charged_too() RETURNS SETOF int LANGUAGE plpgsql AS $$ BEGIN RETURN QUERY EXECUTE 'SELECT id FROM charge'; END $$;
DO $$ DECLARE n int; BEGIN FOR n IN SELECT a FROM charged() a WHERE a > 0 LOOP UPDATE charge SET amount = amount + 1; END LOOP; END $$;
DO $$ DECLARE n int; BEGIN FOR n IN SELECT a FROM charged_too() a WHERE a > 0 LOOP UPDATE charge SET amount = amount + 1; END LOOP; END $$;
DO $$ DECLARE n int; BEGIN FOR n IN SELECT id FROM orders WHERE id < (SELECT spent(1)) LOOP UPDATE charge SET amount = amount + 1; END LOOP; END $$;
DO $$ DECLARE n int; BEGIN FOR n IN SELECT id FROM orders WHERE id < spent(id) ORDER BY at LOOP UPDATE charge SET amount = amount + 1; END LOOP; END $$;
DO $$ DECLARE n int; BEGIN FOR n IN SELECT id FROM orders WHERE id < charges() ORDER BY at LOOP UPDATE charge SET amount = amount + 1; END LOOP; END $$;
-- expect: 0A000
DO $$ DECLARE n int; BEGIN FOR n IN SELECT id FROM orders WHERE id < charges() LOOP UPDATE charge SET amount = amount + 1; END LOOP; END $$;
SELECT amount FROM charge;
DECLARE held CURSOR WITH HOLD FOR SELECT at::date, spent(id) FROM orders;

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
