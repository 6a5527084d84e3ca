-- SQL functions, whether inlined or interpreted.
CREATE TABLE shipper (id int, name text, discount numeric(4,2)) DISTRIBUTED BY (id);
INSERT INTO shipper VALUES (1, 'a', 0.10), (2, 'b', NULL), (3, NULL, 0.25);
CREATE TABLE shipment (id int, shipper int, kilos int, shipped date) DISTRIBUTED BY (id);
INSERT INTO shipment SELECT n, nullif(n % 5, 0), nullif(n * 7 % 40, 7), date '2026-01-01' + n FROM generate_series(1, 300) n;

-- An expression.
CREATE FUNCTION fee(kilos int, rate numeric DEFAULT 1.5) RETURNS numeric LANGUAGE sql IMMUTABLE AS 'SELECT kilos * rate + 2';
SELECT fee(3), fee(3, 2), fee(rate => 3, kilos => 1), fee(1, rate => NULL), fee('4');
SELECT shipper, sum(fee(kilos)) FROM shipment WHERE fee(kilos, 2) > 20 GROUP BY 1 ORDER BY 1;
SELECT fee(kilos), count(*) FROM shipment GROUP BY fee(kilos) ORDER BY 1 LIMIT 3;
SELECT fee(sum(kilos)::int), fee(max(kilos), avg(id)) FROM shipment;
SELECT id, fee(row_number() OVER (ORDER BY id)::int) FROM shipment ORDER BY 1 LIMIT 3;
SELECT fee(1.5);
SELECT fee();
SELECT fee(kilos => 1, 2);
SELECT fee(weight => 1);
CREATE FUNCTION fee(int, numeric) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE OR REPLACE FUNCTION fee(kilos int, rate numeric DEFAULT 1.5) RETURNS int LANGUAGE sql AS 'SELECT 1';
CREATE FUNCTION broken() RETURNS int LANGUAGE sql AS 'SELECT nothing FROM shipment';
CREATE FUNCTION broken() RETURNS int LANGUAGE sql AS 'SELECT now()';
CREATE FUNCTION broken() RETURNS int LANGUAGE sql AS 'SELECT 1, 2';

-- STRICT, and the cast of the result.
CREATE FUNCTION or_zero(int) RETURNS int LANGUAGE sql IMMUTABLE STRICT AS 'SELECT coalesce($1, 0)';
SELECT count(or_zero(kilos)), count(*), or_zero(NULL) FROM shipment;
CREATE FUNCTION rounded(x numeric) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT x / 2';
-- expect: 0A000
CREATE FUNCTION unquoted(x int) RETURNS int LANGUAGE sql RETURN x;
SELECT rounded(5), rounded(-3), sum(rounded(kilos)) FROM shipment;

-- An argument is evaluated once.
CREATE FUNCTION is_itself(x float8) RETURNS bool LANGUAGE sql AS 'SELECT x = x';
SELECT bool_and(is_itself(random())) FROM shipment;

-- A query. A column hides a parameter of the same name.
CREATE FUNCTION discount_of(id int) RETURNS numeric LANGUAGE sql STABLE AS $$
  SELECT discount FROM shipper WHERE id = discount_of.id $$;
SELECT shipper, discount_of(shipper), count(*) FROM shipment GROUP BY 1 ORDER BY 1;
CREATE FUNCTION heaviest(who int) RETURNS int LANGUAGE sql STABLE AS $$
  SELECT id FROM shipment WHERE shipper = who AND kilos IS NOT NULL ORDER BY kilos DESC, id $$;
SELECT id, heaviest(id), heaviest(99) FROM shipper ORDER BY 1;
CREATE FUNCTION shipments_of(who int) RETURNS bigint LANGUAGE sql AS 'SELECT count(*) FROM shipment WHERE shipper = who';
SELECT id, shipments_of(id), shipments_of(id + 10) FROM shipper ORDER BY 1;
WITH shipment AS (SELECT 1 AS shipper) SELECT shipments_of(shipper) FROM shipment;
SELECT shipments_of(heaviest(1) % 5), fee(shipments_of(2)::int);

-- Rows.
CREATE FUNCTION since(day date) RETURNS TABLE (id int, weight bigint) LANGUAGE sql STABLE AS $$
  SELECT id, kilos::bigint FROM shipment WHERE shipped >= day $$;
SELECT count(*), sum(weight) FROM since('2026-06-01');
SELECT s.id, count(*) FROM shipper s, since(date '2026-10-01' + s.id) GROUP BY 1 ORDER BY 1;
SELECT * FROM since('2026-10-27') AS t(a, b) ORDER BY 1;
CREATE FUNCTION some_shippers(most int) RETURNS SETOF shipper LANGUAGE sql AS 'SELECT * FROM shipper ORDER BY id LIMIT most';
SELECT * FROM some_shippers(2) ORDER BY id;
SELECT * FROM some_shippers(2) WITH ORDINALITY ORDER BY id;
CREATE FUNCTION upto(n int) RETURNS SETOF int LANGUAGE sql STRICT AS 'SELECT generate_series(1, coalesce(n, 2))';
SELECT * FROM upto(3) ORDER BY upto;
SELECT count(*) FROM upto(NULL);
SELECT upto(2) ORDER BY 1;
CREATE FUNCTION halves(n int, OUT low int, OUT high int) LANGUAGE sql AS 'SELECT n / 2, n - n / 2';
SELECT id, low, high FROM shipper, halves(id) ORDER BY 1;
CREATE FUNCTION shipper_by_id(wanted int) RETURNS shipper LANGUAGE sql STABLE AS 'SELECT * FROM shipper WHERE id = wanted';
SELECT * FROM shipper_by_id(9);

-- Overloads, and polymorphism. Greenplum shops define their own nvl.
CREATE FUNCTION nvl2(anyelement, anyelement) RETURNS anyelement LANGUAGE sql IMMUTABLE AS 'SELECT coalesce($1, $2)';
SELECT nvl2(name, 'none'), nvl2(discount, 0.0) FROM shipper ORDER BY id;
SELECT nvl2(1, 2.5);
CREATE FUNCTION kind(int) RETURNS text LANGUAGE sql AS $$ SELECT 'int' $$;
CREATE FUNCTION kind(text) RETURNS text LANGUAGE sql AS $$ SELECT 'text' $$;
CREATE FUNCTION kind(float8) RETURNS text LANGUAGE sql AS $$ SELECT 'float' $$;
SELECT kind(1), kind('1'), kind(1.5), kind(1::int2), kind(1::int8), kind('x'::varchar);
CREATE FUNCTION abs(text) RETURNS text LANGUAGE sql AS $$ SELECT ltrim($1, '-') $$;
CREATE FUNCTION abs(int) RETURNS int LANGUAGE sql AS 'SELECT 0';
SELECT abs('-x'::text), abs(-1), abs(-1.5);

-- Recursion.
CREATE FUNCTION factorial_of(n int) RETURNS bigint LANGUAGE sql IMMUTABLE AS $$
  SELECT CASE WHEN n <= 1 THEN 1 ELSE n * factorial_of(n - 1) END $$;
SELECT id, factorial_of(id + 2), factorial_of(10) FROM shipper ORDER BY 1;

-- Writes.
CREATE TABLE log (n int, note text DEFAULT 'fee ' || fee(2) CHECK (or_zero(n) < 100)) DISTRIBUTED BY (n);
CREATE FUNCTION note(n int) RETURNS bigint LANGUAGE sql AS $$
  INSERT INTO log (n) VALUES (n); SELECT count(*) FROM log $$;
SELECT note(1), note(2), (SELECT count(*) FROM log);
SELECT note(3), note(100);
SELECT * FROM log ORDER BY n;
CREATE FUNCTION forget(int) RETURNS void LANGUAGE sql AS 'DELETE FROM log WHERE n = $1';
SELECT forget(1);
UPDATE log SET n = n + shipments_of(1) / 10 RETURNING n;
-- expect: 0A000
SELECT note(id) FROM shipper;
-- expect: 0A000
SELECT note(5) FROM shipper;
SELECT note(5) FROM shipper WHERE id > 10;
SELECT n FROM log;

-- A view keeps the function that it found.
CREATE VIEW fees AS SELECT id, fee(kilos) AS fee, kind(id::int2) FROM shipment WHERE id < 3;
CREATE FUNCTION kind(int2) RETURNS text LANGUAGE sql AS $$ SELECT 'small' $$;
ALTER FUNCTION fee(int, numeric) RENAME TO tariff;
CREATE OR REPLACE FUNCTION tariff(kilos int, rate numeric DEFAULT 1.5) RETURNS numeric LANGUAGE sql AS 'SELECT kilos * rate';
SELECT * FROM fees ORDER BY id;
DROP FUNCTION tariff;
DROP FUNCTION kind;
DROP FUNCTION kind(int) CASCADE;
SELECT * FROM fees;
DROP FUNCTION IF EXISTS kind(int), kind(text);
BEGIN;
DROP FUNCTION upto;
ROLLBACK;
SELECT count(*) FROM upto(3);

-- The catalogs.
COMMENT ON FUNCTION since(date) IS 'recent';
SELECT proname, pg_get_function_arguments(oid), pg_get_function_identity_arguments(oid), pg_get_function_result(oid),
  provolatile, proisstrict, proretset, prokind, pronargs, pronargdefaults, proargnames, proargmodes, obj_description(oid, 'pg_proc'),
  oid::regprocedure::text, pg_function_is_visible(oid)
FROM pg_proc WHERE pronamespace = current_schema()::regnamespace ORDER BY 1, 2;
-- On one line these are not run as views, which are refused.
SELECT pg_get_functiondef('since'::regproc); SELECT pg_get_functiondef('or_zero(int)'::regprocedure);
-- expect: 0A000
CREATE VIEW named_function AS SELECT pg_get_functiondef('since'::regproc);
-- expect: 0A000
CREATE VIEW named_function AS SELECT pg_get_functiondef('or_zero(int)'::regprocedure);
-- expect: 0A000
CREATE VIEW named_function AS SELECT 'since'::regproc::oid;
SELECT routine_name, routine_type, data_type, external_language, is_deterministic FROM information_schema.routines
WHERE routine_schema = current_schema() ORDER BY 1, 3;
SELECT parameter_name, parameter_mode, data_type, ordinal_position FROM information_schema.parameters
WHERE specific_schema = current_schema() AND specific_name ~ '^(halves|since)' ORDER BY 1;
