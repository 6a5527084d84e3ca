-- PL/pgSQL: functions, procedures and DO.
CREATE TABLE item (id int, price numeric(8,2), label text) DISTRIBUTED BY (id);
INSERT INTO item SELECT n, n * 1.25, 'item ' || n FROM generate_series(1, 50) n;
CREATE TABLE log (step int, note text) DISTRIBUTED BY (step);

-- Control flow, with constant arguments and for each row.
CREATE FUNCTION collatz(n bigint) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
DECLARE steps int := 0;
BEGIN
  WHILE n > 1 LOOP
    IF n % 2 = 0 THEN n := n / 2; ELSE n = 3 * n + 1; END IF;
    steps := steps + 1;
  END LOOP;
  RETURN steps;
END $$;
SELECT collatz(27), collatz(NULL), sum(collatz(id)) FROM item;
SELECT id FROM item WHERE collatz(id) > 100 ORDER BY 1;
UPDATE item SET label = 'long' WHERE collatz(id) > 100;
CREATE FUNCTION loops() RETURNS text LANGUAGE plpgsql AS $$
<<top>>
DECLARE
  trace text = '';
  word text;
  x CONSTANT int NOT NULL DEFAULT 1;
BEGIN
  <<rows>>
  FOR i IN REVERSE 9..1 BY 2 LOOP
    FOR j IN 1..3 LOOP
      CONTINUE rows WHEN j > i - 4;
      EXIT rows WHEN i = 5;
      trace := trace || i || j || ' ';
    END LOOP;
  END LOOP;
  FOREACH word IN ARRAY ARRAY['a', NULL, 'c'] LOOP
    CASE word WHEN 'a', 'b' THEN trace := trace || 'A'; ELSE trace := trace || coalesce(word, '-'); END CASE;
  END LOOP;
  DECLARE x int := x + 1; BEGIN trace := trace || x || top.x; END;
  LOOP EXIT; END LOOP;
  RETURN trace || found;
END $$;
SELECT loops();
CREATE FUNCTION fibonacci(n int) RETURNS int LANGUAGE plpgsql AS $$
BEGIN IF n < 2 THEN RETURN n; END IF; RETURN fibonacci(n - 1) + fibonacci(n - 2); END $$;
SELECT fibonacci(12), sum(fibonacci(id % 8)) FROM item;
CREATE FUNCTION endless(n int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN endless(n + 1); END $$;
SELECT endless(1);
CREATE FUNCTION silent() RETURNS int LANGUAGE plpgsql AS $$ BEGIN NULL; END $$;
SELECT silent();
CREATE FUNCTION broken() RETURNS int LANGUAGE plpgsql AS $$ BEGIN IF true THEN RETURN 1; END $$;
CREATE FUNCTION broken() RETURNS int LANGUAGE plpgsql AS $$ BEGIN SELEC 1; END $$;
DO $$ BEGIN CASE 1 WHEN 2 THEN NULL; END CASE; END $$;
DO $$ DECLARE x int NOT NULL := 1; BEGIN x := NULL; END $$;
DO $$ DECLARE x varchar(2); BEGIN x := 'abc'; END $$;
DO $$ BEGIN ASSERT (SELECT count(*) FROM item) = 49, 'too many'; END $$;

-- Queries, variables and records.
CREATE FUNCTION describe(wanted item.id%TYPE, OUT text_of text, OUT was_found bool) LANGUAGE plpgsql STABLE AS $$
DECLARE it item%ROWTYPE; r record; rounded numeric(4,0);
BEGIN
  SELECT * INTO it FROM item WHERE id = wanted;
  was_found := FOUND;
  SELECT count(*) AS cheaper, max(price) FROM item WHERE price < it.price INTO r;
  rounded := r.max;
  text_of := format('%s %s %s', it.label, r.cheaper, rounded);
END $$;
SELECT * FROM describe(4);
SELECT * FROM describe(99);
SELECT * FROM describe((SELECT max(id) FROM item));
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM item; END $$;
DO $$ DECLARE n int; BEGIN SELECT id INTO STRICT n FROM item WHERE id < 0; END $$;
DO $$ DECLARE id int; BEGIN PERFORM id FROM item; END $$;
DO $$ BEGIN SELECT 1; END $$;
CREATE FUNCTION running(most int) RETURNS TABLE (n int, total numeric) LANGUAGE plpgsql AS $$
DECLARE r record; c CURSOR FOR SELECT id FROM item ORDER BY id DESC;
BEGIN
  total := 0;
  FOR r IN SELECT * FROM item WHERE id <= most ORDER BY id LOOP
    n := r.id; total := total + r.price; RETURN NEXT;
  END LOOP;
  RETURN QUERY SELECT -1, sum(price) FROM item;
  RETURN QUERY EXECUTE 'SELECT $1 + 100, 0.5' USING most;
  OPEN c; FETCH c INTO n; CLOSE c; RETURN NEXT;
END $$;
SELECT * FROM running(3) WITH ORDINALITY ORDER BY ordinality;
SELECT label, total FROM item JOIN running(2) ON n = id ORDER BY 1;
CREATE FUNCTION item_count() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT count(*) FROM item); END $$;
SELECT count(*) FROM item WHERE id > item_count() / 2;
CREATE FUNCTION price_of(n int) RETURNS numeric LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT price FROM item WHERE id = n); END $$;
SELECT price_of(id) FROM item;
CREATE FUNCTION price_up_to(n int) RETURNS numeric LANGUAGE plpgsql AS $$
DECLARE total numeric := 0; BEGIN FOR i IN 1 .. n LOOP total := total + price_of(i); END LOOP; RETURN total; END $$;
-- expect: 0A000
SELECT price_up_to(id) FROM item;
-- expect: 0A000
INSERT INTO item SELECT item_count() FROM generate_series(1, 2);
CREATE FUNCTION noise() RETURNS float8 LANGUAGE plpgsql AS $$ BEGIN RETURN random(); END $$;
SELECT count(DISTINCT noise()) FROM item;

CREATE TABLE checked (n int CHECK (collatz(n) < 100), steps int DEFAULT collatz(7)) DISTRIBUTED BY (n);
INSERT INTO checked (n) VALUES (3);
INSERT INTO checked (n) SELECT id FROM item WHERE id < 9;
INSERT INTO checked (n) SELECT id FROM item;
UPDATE checked SET n = n + 1, steps = collatz(n);
SELECT * FROM checked ORDER BY 1, 2;
DROP TABLE checked;
-- A call is not made for the rows of another branch, where this one would never return.
CREATE FUNCTION stuck(n int) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$ BEGIN WHILE n = 1 LOOP END LOOP; RETURN n; END $$;
SELECT sum(CASE WHEN id > 1 THEN stuck(id) END) FROM item;

-- Dynamic SQL, and writes.
CREATE FUNCTION copy_cheap(target text, most numeric) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE copied bigint; again bigint;
BEGIN
  EXECUTE format('DROP TABLE IF EXISTS %I; CREATE TABLE %1$I (LIKE item)', target);
  EXECUTE 'INSERT INTO ' || quote_ident(target) || ' SELECT * FROM item WHERE price < $1' USING most;
  GET DIAGNOSTICS copied = ROW_COUNT;
  EXECUTE format('SELECT count(*) FROM %I', target) INTO STRICT again;
  CREATE TEMPORARY TABLE scratch ON COMMIT DROP AS SELECT most AS m;
  INSERT INTO log SELECT copied, m FROM scratch RETURNING step + again INTO again;
  RETURN again;
END $$;
SELECT copy_cheap('Cheap', 10);
INSERT INTO log SELECT copy_cheap('Cheap', 5), 'outer';
SELECT count(*) FROM "Cheap";
SELECT * FROM log ORDER BY 1, 2;
CREATE FUNCTION empties_log() RETURNS int LANGUAGE plpgsql AS $$ BEGIN TRUNCATE log; RETURN 1; END $$;
-- expect: 0A000
INSERT INTO log VALUES (empties_log(), 'lost');
SELECT empties_log();
CREATE FUNCTION liar() RETURNS int LANGUAGE plpgsql STABLE AS $$ BEGIN DELETE FROM item; RETURN 1; END $$;
SELECT liar();

-- A handler undoes its block's writes, and keeps the variables.
CREATE FUNCTION to_int(t text) RETURNS int LANGUAGE plpgsql IMMUTABLE AS $$
BEGIN RETURN t::int; EXCEPTION WHEN invalid_text_representation THEN RETURN -1; WHEN data_exception THEN RETURN -2; END $$;
SELECT to_int(t) FROM (VALUES ('1'), ('x'), ('99999999999'), (NULL)) v(t) ORDER BY 1;
DO $$
DECLARE n int := 0; detail text;
BEGIN
  INSERT INTO log VALUES (1, 'before');
  BEGIN
    INSERT INTO log VALUES (2, 'undone');
    CREATE TABLE undone (n int);
    SET LOCAL timezone = 'Asia/Tokyo';
    n := 1;
    UPDATE item SET price = price / (id - 30);
  EXCEPTION WHEN division_by_zero THEN
    INSERT INTO log VALUES (3, concat_ws(' ', SQLSTATE, SQLERRM, n, current_setting('timezone'), to_regclass('undone')));
  END;
  BEGIN
    BEGIN RAISE EXCEPTION 'no % at 100%%', 'luck' USING ERRCODE = 'K0001', DETAIL = 'more';
    EXCEPTION WHEN OTHERS THEN INSERT INTO log VALUES (4, 'undone too'); RAISE;
    END;
  EXCEPTION WHEN SQLSTATE 'K0001' THEN
    GET STACKED DIAGNOSTICS detail = PG_EXCEPTION_DETAIL;
    INSERT INTO log VALUES (5, SQLERRM || detail);
  END;
END $$;
SELECT * FROM log ORDER BY 1;
SELECT sum(price) FROM item;
DO $$ BEGIN DELETE FROM log; RAISE unique_violation; END $$;
BEGIN;
SAVEPOINT s;
DO $$ BEGIN BEGIN DELETE FROM log; PERFORM 1 / 0; EXCEPTION WHEN no_data_found THEN NULL; END; END $$;
SELECT 1;
ROLLBACK TO s;
COMMIT;
SELECT count(*) FROM log;
-- What Ledgerline lacks is never caught.
-- expect: 0A000
DO $$ BEGIN SET datestyle = 'German'; EXCEPTION WHEN OTHERS THEN NULL; END $$;
CREATE FUNCTION fails() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE EXCEPTION 'called'; END $$;
SELECT CASE WHEN id > 100 THEN fails() END FROM item WHERE id = 1;
SELECT CASE WHEN id > 10 THEN fails() END FROM item;

-- Procedures commit.
TRUNCATE log;
CREATE PROCEDURE batches(last int, INOUT done int DEFAULT 0) LANGUAGE plpgsql AS $$
DECLARE r record;
BEGIN
  FOR r IN SELECT id FROM item WHERE id <= last ORDER BY id LOOP
    INSERT INTO log VALUES (r.id, 12 / (5 - r.id));
    IF r.id % 2 = 0 THEN ROLLBACK; ELSE COMMIT; done := done + 1; END IF;
  END LOOP;
END $$;
CALL batches(3);
CALL batches(9, 10);
SELECT * FROM log ORDER BY 1;
DO $$ DECLARE n int := 5; BEGIN CALL batches(1, n); INSERT INTO log VALUES (n, 'nested'); END $$;
BEGIN;
CALL batches(1);
ROLLBACK;
DO $$ BEGIN CALL batches(0, 1); END $$;
DO $$ BEGIN BEGIN COMMIT; EXCEPTION WHEN division_by_zero THEN NULL; END; END $$;
CREATE FUNCTION commits() RETURNS void LANGUAGE plpgsql AS $$ BEGIN COMMIT; END $$;
SELECT commits();
SELECT batches(1);
CALL commits();
DO $$ BEGIN VACUUM log; END $$;
DO $$ BEGIN EXECUTE 'COMMIT'; END $$;
SELECT * FROM log ORDER BY 1;

-- Rights and settings.
CREATE ROLE plpgsql_clerk;
GRANT USAGE ON SCHEMA script_plpgsql TO plpgsql_clerk;
CREATE FUNCTION audited() RETURNS text LANGUAGE plpgsql SECURITY DEFINER SET timezone = 'Asia/Tokyo' AS $$
BEGIN RETURN concat_ws(' ', item_count(), current_user = session_user, timestamptz '2026-01-01 00:00Z'); END $$;
CREATE FUNCTION escapes() RETURNS void LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN RESET ROLE; END $$;
CREATE FUNCTION counted() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS 'SELECT count(*) FROM item';
REVOKE EXECUTE ON FUNCTION collatz FROM PUBLIC;
SET ROLE plpgsql_clerk;
SELECT item_count();
SELECT audited(), counted(), current_user, timestamptz '2026-01-01 00:00Z'::text;
SELECT escapes();
SELECT collatz(3);
SELECT has_function_privilege('collatz(bigint)', 'EXECUTE'), has_function_privilege('audited()', 'EXECUTE');
DROP FUNCTION audited;
SELECT current_user;
RESET ROLE;
GRANT EXECUTE ON ALL FUNCTIONS IN SCHEMA script_plpgsql TO plpgsql_clerk;
SELECT has_function_privilege('plpgsql_clerk', 'collatz(bigint)', 'EXECUTE');
DROP ROLE plpgsql_clerk;

-- A timeout stops a loop, and no handler holds it up.
SET statement_timeout = 300;
-- expect: 57014
DO $$ BEGIN LOOP BEGIN PERFORM 1; EXCEPTION WHEN OTHERS THEN NULL; END; END LOOP; END $$;
SET statement_timeout = '120s';
SELECT count(*) FROM log;

-- Keys, sequences, MERGE and partitions, as a night's load uses them.
CREATE TABLE stock (id serial, item int, month int, units int NOT NULL, PRIMARY KEY (item, month)) PARTITION BY LIST (month) DISTRIBUTED BY (item);
CREATE FUNCTION restock(of_month int, batch int) RETURNS text LANGUAGE plpgsql AS $$
DECLARE merged bigint; removed bigint;
BEGIN
    EXECUTE format('CREATE TABLE IF NOT EXISTS %I PARTITION OF stock FOR VALUES IN (%s)', 'stock_' || of_month, of_month);
    MERGE INTO stock s USING (SELECT generate_series(1, batch) AS item) n ON s.item = n.item AND s.month = of_month
    WHEN MATCHED THEN UPDATE SET units = units + 1
    WHEN NOT MATCHED THEN INSERT (item, month, units) VALUES (n.item, of_month, 1);
    GET DIAGNOSTICS merged = ROW_COUNT;
    BEGIN
        INSERT INTO stock (item, month, units) VALUES (1, of_month, 0);
    EXCEPTION WHEN unique_violation THEN
        INSERT INTO stock (item, month, units) VALUES (1, of_month, 0) ON CONFLICT (item, month) DO UPDATE SET units = stock.units + batch;
    END;
    WITH gone AS (DELETE FROM stock WHERE units = 2 AND item > batch - 2 RETURNING item) SELECT count(*) INTO removed FROM gone;
    RETURN merged || ' ' || removed || ' ' || FOUND;
END $$;
SELECT restock(1, 5);
SELECT restock(1, 6);
SELECT restock(2, 3);
SELECT item, month, units FROM stock;
SELECT count(DISTINCT id) = count(*) FROM stock;
CREATE PROCEDURE double_booked() LANGUAGE plpgsql AS $$ BEGIN UPDATE stock SET units = 0; COMMIT; INSERT INTO stock (item, month, units) VALUES (2, 2, 2); END $$;
CALL double_booked();
SELECT sum(units) FROM stock;
ALTER TABLE stock ALTER units TYPE bigint USING collatz(units + 6);
SELECT sum(units) FROM stock;

-- Calls whose results are needed while the statement is bound.
CREATE FUNCTION most() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN RETURN 3; END';
CREATE TABLE bounded (x int) DISTRIBUTED BY (x);
INSERT INTO bounded VALUES (2), (50);
ALTER TABLE bounded ADD CHECK (x < most());
ALTER TABLE bounded ADD CONSTRAINT low CHECK (x < most()) NOT VALID;
ALTER TABLE bounded VALIDATE CONSTRAINT low;
SELECT i % most(), count(*) FROM generate_series(1, 20) i GROUP BY i % most();
SELECT DISTINCT i / most() FROM generate_series(1, 20) i ORDER BY i / most();
SELECT sum(i) OVER (ORDER BY i ROWS most() PRECEDING) FROM generate_series(1, 6) i ORDER BY i;
SELECT most(), missing FROM bounded;
-- A volatile function sees what its statement has written.
CREATE TABLE numbered (id int, n int) DISTRIBUTED BY (id);
CREATE FUNCTION next_id() RETURNS int LANGUAGE sql AS 'SELECT coalesce(max(id), 0) + 1 FROM numbered';
CREATE FUNCTION add_one() RETURNS int LANGUAGE sql AS 'INSERT INTO numbered VALUES (next_id(), 0) RETURNING id';
INSERT INTO numbered VALUES (next_id(), 1);
SELECT add_one(), next_id();
-- expect: 0A000
INSERT INTO numbered SELECT next_id(), i FROM generate_series(1, 3) i;
-- expect: 0A000
INSERT INTO numbered VALUES (next_id(), 1), (next_id(), 2);
-- expect: 0A000
INSERT INTO numbered SELECT next_id(), generate_series(1, 3);
-- expect: 0A000
SELECT add_one(), (SELECT max(next_id()) FROM generate_series(1, 2));
-- expect: 0A000
SELECT add_one(), generate_series(1, 3);
-- expect: 0A000
SELECT * FROM add_one() WHERE random() < 2;
-- A call is not dropped because nothing uses its value.
SELECT 1 FROM add_one() WHERE true;
SELECT 1 FROM add_one(), generate_series(1, 2);
-- expect: 0A000
SELECT count(*) FROM (SELECT add_one()) q;
-- expect: 0A000
SELECT count(*) FROM (VALUES (add_one()), (add_one())) v;
-- expect: 0A000
SELECT count(*) FROM (SELECT add_one() UNION ALL SELECT 1) q;
-- expect: 0A000
WITH q AS (SELECT add_one()) SELECT 1 FROM q;
INSERT INTO bounded SELECT i FROM add_one(), generate_series(1, 2) i;
-- expect: 0A000
SELECT count(*) FROM (SELECT (SELECT add_one())) q;
-- expect: 0A000
SELECT count(*) FROM (SELECT (SELECT add_one()) + 1) q;
-- expect: 0A000
SELECT EXISTS (SELECT FROM (SELECT add_one()) q);
-- expect: 0A000
SELECT count(*) FROM (SELECT max(add_one()) FROM generate_series(1, 2)) q;
-- One that PostgreSQL never makes writes nothing.
DO $$ BEGIN PERFORM add_one() WHERE false; END $$;
SELECT CASE WHEN false THEN (SELECT add_one()) END;
SELECT EXISTS (SELECT (SELECT add_one()));
SELECT count(*) FROM (SELECT (SELECT add_one()) FROM generate_series(1, 0)) q;
-- A subquery among the rows of a VALUES changes nothing about what a function must see.
CREATE FUNCTION next_ids() RETURNS SETOF int LANGUAGE sql AS 'SELECT coalesce(max(id), 0) + 1 FROM numbered';
CREATE FUNCTION following_id() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RETURN (SELECT max(id) + 1 FROM numbered); END $$;
-- expect: 0A000
INSERT INTO numbered VALUES (7, 1), ((SELECT next_id()), 2);
-- expect: 0A000
INSERT INTO numbered VALUES ((SELECT 7), 1), (following_id(), 2);
-- expect: 0A000
INSERT INTO numbered VALUES (7, 1), ((SELECT x FROM next_ids() x), 2);
INSERT INTO numbered SELECT x, 3 FROM next_ids() x;
SELECT * FROM numbered;
CREATE FUNCTION complain() RETURNS int LANGUAGE plpgsql AS $$ BEGIN RAISE 'no'; END $$;
SELECT count(*) FROM (SELECT complain() FROM generate_series(1, 2)) q;
SELECT count(*) FROM generate_series(1, 2) LEFT JOIN complain() ON true;
CREATE FUNCTION upper(varchar) RETURNS text LANGUAGE sql AS $$ SELECT 'mine' $$;
SELECT upper('a'::varchar), upper('a'::text);
CREATE MATERIALIZED VIEW like_stock AS SELECT * FROM stock WHERE false;
ALTER TABLE stock ATTACH PARTITION like_stock FOR VALUES IN (9);
DO $$ BEGIN PERFORM pg_advisory_xact_lock(7); IF NOT pg_try_advisory_lock(8) THEN RAISE 'taken'; END IF; END $$;
SELECT pg_advisory_unlock(8), pg_advisory_unlock(7);
CREATE FUNCTION field(payload jsonb, name text) RETURNS text LANGUAGE plpgsql AS $$ BEGIN RETURN payload ->> name; END $$;
SELECT field('{"a": 1}', 'a'), field(jsonb_build_object('b', i), 'b') FROM generate_series(1, 2) i;
