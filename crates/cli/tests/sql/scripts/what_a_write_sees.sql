-- ON CONFLICT sees what the writes in WITH that it reads have done.
CREATE TABLE t (id int PRIMARY KEY, v int);
INSERT INTO t VALUES (1, 10), (2, 10), (3, 10);
WITH old AS (DELETE FROM t WHERE id < 3 RETURNING id + 0 AS n), again AS (SELECT n FROM old UNION SELECT 3)
INSERT INTO t SELECT n, 11 FROM again ON CONFLICT DO NOTHING;
WITH old (n) AS (DELETE FROM t WHERE id = 1 RETURNING v) INSERT INTO t SELECT i, (SELECT n + 1 FROM old) FROM generate_series(1, 2) i
ON CONFLICT (id) DO UPDATE SET v = -1 RETURNING *;
WITH new AS (UPDATE t SET v = 5 WHERE id = 1 RETURNING id) INSERT INTO t SELECT id, 0 FROM new ON CONFLICT DO NOTHING;
WITH new AS (UPDATE t SET v = 6 WHERE id = 1 RETURNING id) INSERT INTO t SELECT id, 0 FROM new ON CONFLICT (id) DO UPDATE SET v = 0;
WITH new AS (INSERT INTO t VALUES (4, 4) RETURNING id) INSERT INTO t SELECT id, 0 FROM new ON CONFLICT (id) DO UPDATE SET v = 0;
WITH new AS (INSERT INTO t VALUES (1, 7), (5, 5) ON CONFLICT (id) DO UPDATE SET id = excluded.id RETURNING id)
INSERT INTO t SELECT id, 0 FROM new ON CONFLICT DO NOTHING;
WITH old AS (DELETE FROM t WHERE id = 5 RETURNING id), new AS (INSERT INTO t VALUES (5, 50) ON CONFLICT DO NOTHING RETURNING v)
SELECT * FROM old UNION ALL SELECT * FROM new ORDER BY 1;
-- One that nothing reads comes last.
WITH old AS (DELETE FROM t WHERE id = 3 RETURNING id) INSERT INTO t VALUES (3, 0), (6, 6) ON CONFLICT DO NOTHING;
SELECT * FROM t ORDER BY id;
CREATE TABLE everywhere (id int PRIMARY KEY, code text UNIQUE) DISTRIBUTED REPLICATED;
INSERT INTO everywhere VALUES (1, 'a'), (2, 'b');
WITH old AS (DELETE FROM everywhere WHERE id = 1 RETURNING code) INSERT INTO everywhere SELECT 3, code FROM old ON CONFLICT DO NOTHING;
WITH old AS (DELETE FROM everywhere WHERE id = 3 RETURNING id) INSERT INTO everywhere SELECT id, 'c' FROM old UNION SELECT 2, 'd'
ON CONFLICT (id) DO UPDATE SET code = excluded.code || '!';
-- An upsert frees the keys that it changes.
WITH new AS (INSERT INTO everywhere VALUES (2, 'e'), (4, 'f') ON CONFLICT (id) DO UPDATE SET code = excluded.code RETURNING id)
INSERT INTO everywhere SELECT n, code FROM (VALUES (5, 'd!'), (6, 'e'), (7, 'f')) v (n, code) WHERE n > (SELECT max(id) FROM new)
ON CONFLICT DO NOTHING;
SELECT * FROM everywhere ORDER BY id;
WITH new AS (INSERT INTO t VALUES (1, 0), (8, 8) ON CONFLICT (id) DO UPDATE SET id = 70 RETURNING *)
INSERT INTO t SELECT 1, max(v) FROM new ON CONFLICT (id) DO UPDATE SET v = -1;
SELECT * FROM t ORDER BY id;

-- A stable function keeps its statement's snapshot, and a volatile one does not.
CREATE TABLE audit (n int);
CREATE TABLE summary (a bigint, b bigint, c bigint, d bigint);
CREATE FUNCTION note() RETURNS int LANGUAGE plpgsql AS 'BEGIN INSERT INTO audit VALUES (1); RETURN 1; END';
CREATE FUNCTION notes() RETURNS bigint LANGUAGE plpgsql STABLE AS 'BEGIN RETURN (SELECT count(*) FROM audit); END';
CREATE FUNCTION notes_now() RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN (SELECT count(*) FROM audit); END';
CREATE FUNCTION same(n bigint) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN n; END';
INSERT INTO summary VALUES (note(), notes(), same((SELECT count(*) FROM audit)), coalesce(NULL, notes_now())) RETURNING *;
CREATE FUNCTION locking() RETURNS int LANGUAGE plpgsql STABLE AS 'BEGIN PERFORM FROM audit FOR UPDATE; RETURN 1; END';
DO 'BEGIN PERFORM locking(); END';

-- REFRESH shows a function the old rows.
CREATE FUNCTION so_far() RETURNS SETOF int LANGUAGE sql AS 'SELECT 0';
CREATE MATERIALIZED VIEW ever AS SELECT * FROM so_far() AS f (id);
CREATE OR REPLACE FUNCTION so_far() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM ever UNION ALL SELECT max(id) + 1 FROM ever';
REFRESH MATERIALIZED VIEW ever;
REFRESH MATERIALIZED VIEW ever;
SELECT * FROM ever ORDER BY id;

-- A rollback undoes what followed ALTER SEQUENCE, and a commit keeps the count.
CREATE SEQUENCE s;
SELECT nextval('s');
BEGIN;
ALTER SEQUENCE s INCREMENT 10;
SELECT nextval('s');
SAVEPOINT a;
ALTER SEQUENCE s MAXVALUE 1000;
SELECT setval('s', 500);
ROLLBACK TO a;
SELECT nextval('s');
COMMIT;
SELECT nextval('s');
CREATE FUNCTION widen() RETURNS int LANGUAGE plpgsql AS 'BEGIN ALTER SEQUENCE s MAXVALUE 5000; RETURN 1; END';
SELECT widen(), nextval('s');
SELECT nextval('s');
