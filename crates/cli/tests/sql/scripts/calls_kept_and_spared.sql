-- As in counted_calls.sql, the next value of the sequence counts the calls that the statement before has made.
CREATE TABLE o AS SELECT id, id % 3 + 1 AS k FROM generate_series(1, 12) id;
CREATE TABLE i AS SELECT id, id % 3 + 1 AS k FROM generate_series(1, 6) id;
CREATE TABLE r (id int, k int) DISTRIBUTED REPLICATED;
INSERT INTO r SELECT * FROM o;
CREATE TABLE alike AS SELECT id, 1 AS k FROM generate_series(1, 100) id;
CREATE SEQUENCE s;
CREATE FUNCTION same(n bigint) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN n; END';
CREATE FUNCTION draw() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('s'); END $$;
CREATE FUNCTION fresh(n int) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN gen_random_uuid(); END';

-- All the outer rows of an EXISTS meet the same sample.
CREATE VIEW sample AS SELECT * FROM i WHERE random() < 0.5;
SELECT count(*) IN (0, 100) FROM alike WHERE EXISTS (SELECT FROM sample WHERE sample.k = alike.k);
SELECT count(*) IN (0, 100) FROM alike WHERE NOT EXISTS (SELECT FROM sample JOIN o USING (id) WHERE sample.k = alike.k);

-- A function that only computes may choose the rows of a replicated table. One that draws is called for each outer row,
-- so the last query could be false only once in 2 to the 99th runs.
UPDATE r SET id = id WHERE EXISTS (SELECT FROM i WHERE i.k = r.k AND same(i.id) > 2);
UPDATE r SET id = id WHERE k = (SELECT same(k) FROM i WHERE i.id = r.id);
UPDATE r SET id = id WHERE EXISTS (SELECT FROM i WHERE i.k = same(r.k));
UPDATE r SET k = (SELECT same(max(i.k)) FROM i WHERE i.k = r.k) WHERE id < 3;
UPDATE r SET id = id WHERE EXISTS (SELECT FROM (SELECT * FROM i ORDER BY random() LIMIT 9) i WHERE i.k = r.k);
SELECT count(*) BETWEEN 1 AND 99 FROM alike WHERE EXISTS (SELECT FROM i WHERE i.id = alike.k AND fresh(i.id) < '8');
SELECT count(*) FROM o WHERE k IN (SELECT same(k) FROM i WHERE i.id < o.id GROUP BY same(k));

-- So may one that raises errors, or calls another like it.
CREATE FUNCTION checked(n int) RETURNS bigint LANGUAGE plpgsql AS $$
BEGIN IF n < 0 THEN RAISE EXCEPTION '% is negative', n; END IF; RETURN same(n); END $$;
UPDATE r SET id = id WHERE EXISTS (SELECT FROM i WHERE i.k = r.k AND checked(i.id) > 2);
UPDATE r SET id = id WHERE k = (SELECT checked(k) FROM i WHERE i.id = r.id);
UPDATE r SET id = id WHERE k = (SELECT checked(-i.id) FROM i WHERE i.id = r.id + 100);

-- A function's error shows for just the rows that reach it.
SELECT (SELECT checked(-i.id) FROM i WHERE i.id = o.id + 100) FROM o;
SELECT (SELECT count(*) FROM (SELECT checked(-id) FROM i) q);
SELECT (SELECT checked(-i.id) FROM i WHERE i.id = o.id) FROM o;
CREATE FUNCTION no_return(n int) RETURNS int LANGUAGE plpgsql AS 'BEGIN IF n < 4 THEN RETURN n; END IF; END';
SELECT id, (SELECT sum(no_return(i.id)) FROM i WHERE i.id = o.k) FROM o;

-- A function draws if what it calls or reads does.
CREATE FUNCTION called_stable() RETURNS text STABLE LANGUAGE plpgsql AS 'BEGIN RETURN gen_random_uuid(); END';
CREATE FUNCTION by_call(n int) RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN called_stable(); END';
CREATE VIEW token AS SELECT gen_random_uuid() AS u;
CREATE FUNCTION by_view(n int) RETURNS text LANGUAGE plpgsql AS 'DECLARE t text; BEGIN SELECT u INTO t FROM token; RETURN t; END';
SELECT count(DISTINCT (SELECT by_call(i.id) FROM i WHERE i.id = o.k)) FROM o;
SELECT count(DISTINCT (SELECT by_view(i.id) FROM i WHERE i.id = o.k)) FROM o;

-- An outer filter does not come between a limit and its calls.
SELECT * FROM (SELECT id, nextval('s') FROM o ORDER BY id LIMIT 5) q WHERE id > 3;
SELECT nextval('s');
SELECT * FROM (SELECT * FROM (SELECT id, nextval('s') FROM o ORDER BY id) p LIMIT 5) q WHERE id > 3;
SELECT nextval('s');

-- Calls that PostgreSQL does not make.
SELECT (SELECT 10 / same(id - 1) FROM o ORDER BY id DESC LIMIT 1);
SELECT count(*) FROM o LEFT JOIN (SELECT k, max(nextval('s')) FROM i GROUP BY k) q USING (k);
SELECT nextval('s');
SELECT nextval('s'), same(3) ORDER BY nextval('s');
SELECT nextval('s');

-- The keys of DISTINCT are found equal, though their aggregates are volatile.
SELECT DISTINCT ON (sum(same(id))) k FROM o GROUP BY k ORDER BY sum(same(id));
SELECT DISTINCT k, sum(same(id)) FROM o GROUP BY k ORDER BY sum(same(o.id));

-- A WITH query has its effect only if a row reaches one of the subqueries that read it.
WITH b AS (SELECT nextval('s') n) SELECT (SELECT n FROM b), (SELECT n + id FROM b) FROM o WHERE id < 0;
WITH b AS (SELECT nextval('s') n) SELECT (SELECT n FROM b), (SELECT n + id FROM b) FROM o WHERE id < 3;
WITH b AS (SELECT nextval('s') n) SELECT count(CASE WHEN id < 0 THEN (SELECT n + id FROM b) END) FROM o;
WITH b AS (SELECT nextval('s') n) UPDATE o SET k = (SELECT n + o.id FROM b) WHERE id < 0;
SELECT nextval('s');

-- Defaults are drawn in turn with the interpreted calls of their row.
CREATE TABLE d (a bigint DEFAULT nextval('s'), b bigint, c bigint DEFAULT nextval('s'), d bigint);
INSERT INTO d (b, d) VALUES (draw(), draw()) RETURNING *;
INSERT INTO d VALUES (DEFAULT, draw()) RETURNING *;
INSERT INTO d (d, c, b) VALUES (draw(), DEFAULT, draw()) RETURNING *;
CREATE TABLE e (id int GENERATED ALWAYS AS IDENTITY, parent int);
CREATE FUNCTION new_parent() RETURNS int LANGUAGE sql AS 'INSERT INTO e DEFAULT VALUES RETURNING id';
INSERT INTO e (parent) VALUES (new_parent()) RETURNING *;

-- Only a rule spares these calls.
SET ledgerline.disabled_rules = '';
SELECT NULL::int + nextval('s'), same(1);
WITH w AS (SELECT nextval('s') FROM o) SELECT * FROM w LIMIT 2;
SELECT nextval('s');
