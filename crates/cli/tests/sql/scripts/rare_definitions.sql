-- A default may name a sequence of its own table.
CREATE TABLE twice (id serial, other bigint DEFAULT nextval('twice_id_seq'), early bigint DEFAULT nextval('twice_late_seq'), late serial);
INSERT INTO twice (early) VALUES (7) RETURNING *;

-- An index on a partition can be dropped, also if it was made before the table was attached.
CREATE TABLE whole (k int, v int) PARTITION BY LIST (k);
CREATE TABLE part PARTITION OF whole FOR VALUES IN (1);
CREATE TABLE staged (k int, v int);
CREATE INDEX on_part ON part (v);
CREATE INDEX ON part (k, v);
CREATE INDEX on_staged ON staged (v);
ALTER TABLE whole ATTACH PARTITION staged FOR VALUES IN (2);
DROP INDEX on_part, part_k_v_idx, on_staged;
DROP INDEX on_part;

-- A table's row type is not a mistake.
-- expect: 0A000
CREATE TABLE nested (whom twice);
-- expect: 0A000
ALTER TABLE whole ADD everyone twice[];
-- expect: 0A000
DO $$ DECLARE everyone twice[]; BEGIN END $$;
CREATE TABLE nested (whom no_such_type);

-- Aliases name the fields of a function's row only where it is taken apart at once.
CREATE TABLE shipper (id int, name text);
INSERT INTO shipper VALUES (1, 'North');
CREATE FUNCTION shippers() RETURNS SETOF shipper LANGUAGE sql AS 'SELECT * FROM shipper';
SELECT (y).name, (y).*, to_json(y) FROM (SELECT x AS y FROM shippers() x (a, b)) q;
SELECT (y).b FROM (SELECT x AS y FROM shippers() x (a, b)) q;
SELECT (x).b, (x).*, to_json(x), (coalesce(x, x)).name FROM shippers() x (a, b);
SELECT (y).name, (y).id FROM (SELECT x AS y FROM shippers() x (name, id)) q;
SELECT (x).name, (x).id FROM shippers() x (name, id);
SELECT (y).name FROM (SELECT x AS y FROM shippers() x (a, b) UNION ALL SELECT s FROM shipper s) q;
CREATE VIEW taken_apart AS SELECT (x).b AS called, (x).* FROM shippers() x (a, b);
CREATE VIEW swapped AS SELECT (x).name, (x).id FROM shippers() x (name, id);
CREATE VIEW partly_aliased AS SELECT (x).a, (x).name FROM shippers() x (a);
SELECT * FROM taken_apart, swapped, partly_aliased;
ALTER TABLE shipper RENAME name TO title;
SELECT * FROM taken_apart, swapped, partly_aliased;
ALTER TABLE shipper RENAME title TO name;

SET quote_all_identifiers = on;
SELECT quote_ident(name), quote_ident(lower(name)), format('%I', 'a') FROM shipper;
RESET quote_all_identifiers;
SELECT quote_ident(lower(name)) FROM shipper;

-- A mode that is written rules out naming a procedure by all its parameters, even if it is IN.
CREATE PROCEDURE netted(OUT a int, b int, c int) LANGUAGE sql AS 'SELECT b - c';
CREATE PROCEDURE netted(a int, b int, c int) LANGUAGE sql AS 'SELECT a + b - c';
DROP PROCEDURE netted(int, int, int);
DROP PROCEDURE netted(IN int, int, int);
DROP PROCEDURE netted(int, int, int);
CREATE TABLE vain (name text DEFAULT 'vain'::regclass::text);
-- expect: 0A000
CREATE FUNCTION first_of(shipper[]) RETURNS int LANGUAGE sql AS 'SELECT 1';

-- These are for the dump that follows the scripts. It has no search path, and defines views before the tables that their functions read.
CREATE FUNCTION next_up(n int) RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT n + 1';
CREATE FUNCTION is_near(n int) RETURNS bool LANGUAGE sql IMMUTABLE AS 'SELECT next_up(n) > 0';
CREATE FUNCTION shipper_count() RETURNS bigint LANGUAGE sql STABLE AS 'SELECT count(*) FROM shipper';
CREATE TABLE checked (k int, v int CHECK (is_near(v))) PARTITION BY LIST (k);
CREATE TABLE checked_one PARTITION OF checked FOR VALUES IN (1);
CREATE VIEW a_count AS SELECT shipper_count(), is_near(-1);
CREATE VIEW a_count_again AS SELECT * FROM a_count;
CREATE MATERIALIZED VIEW a_count_kept AS SELECT * FROM a_count_again WITH NO DATA;
