-- The next values of the sequences count the calls that the statement before has made.
CREATE TABLE o AS SELECT id, id % 3 + 1 AS k, 0::bigint AS n FROM generate_series(1, 12) id;
CREATE TABLE r (id int, k int, n bigint) DISTRIBUTED REPLICATED;
INSERT INTO r SELECT * FROM o;
CREATE TABLE i AS SELECT id, id % 3 + 1 AS k FROM generate_series(1, 6) id;
CREATE TABLE e (id bigint);
CREATE TABLE u (id int PRIMARY KEY, n bigint);
INSERT INTO u VALUES (1, 0), (2, 0);
CREATE SEQUENCE s;
CREATE SEQUENCE t;
SET app.x = 'start';
CREATE FUNCTION label(n bigint) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT 'no. ' || n $$;
CREATE FUNCTION same(n bigint) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN n; END';
CREATE FUNCTION draw() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN nextval('s'); END $$;

-- A subquery that nothing reads makes its calls, for just the rows that reach it.
SELECT count(*) FROM (SELECT (SELECT nextval('s')) + 1 FROM o) q;
SELECT nextval('s');
SELECT count(*) FROM (SELECT (SELECT nextval('s') WHERE o.id > 0) FROM o) q;
SELECT nextval('s');
SELECT count(*) FROM (SELECT ARRAY(SELECT nextval('s') FROM i WHERE i.k = o.k) FROM o) q;
SELECT nextval('s');
SELECT count(*) FROM (SELECT id IN (SELECT nextval('s') FROM i) FROM o) q;
SELECT nextval('s');
SELECT count(*) FROM (SELECT max((SELECT nextval('s') + o.k)) OVER () FROM o) q;
SELECT nextval('s');
SELECT count(*) FROM (VALUES ((SELECT nextval('s'))), ((SELECT nextval('s')))) q;
SELECT nextval('s');
WITH w AS (SELECT id, nextval('s') FROM o) SELECT count(*) FROM w WHERE id < 3;
SELECT nextval('s');
SELECT count(*) FROM (SELECT CASE WHEN id < 3 THEN (SELECT nextval('s') + o.k) END FROM o) q;
SELECT nextval('s');
SELECT count(*) FROM (SELECT CASE WHEN id < 0 THEN (SELECT nextval('s')) END FROM o) q;
SELECT nextval('s');
SELECT count(*) FROM (SELECT (SELECT nextval('s')) FROM o WHERE id < 0) q;
SELECT nextval('s');
WITH b AS (SELECT nextval('s') n) SELECT count(*) FROM (SELECT (SELECT n FROM b)) q;
SELECT nextval('s');
WITH b AS (SELECT nextval('s') n) SELECT count(CASE WHEN id < 0 THEN (SELECT n FROM b) END) FROM o;
SELECT nextval('s');

-- A correlated subquery is computed for each outer row, and any other once.
SELECT count(*) FROM o LEFT JOIN LATERAL (SELECT nextval('s') FROM i WHERE i.k = o.k LIMIT 1) q ON true;
SELECT nextval('s');
SELECT count(DISTINCT n) FROM o, LATERAL (SELECT max(nextval('s')) n FROM i WHERE i.k = o.k) q;
SELECT nextval('s');
SELECT count(DISTINCT n) FROM o, LATERAL (SELECT nextval('s') n UNION ALL SELECT -o.k) q;
SELECT nextval('s');
SELECT count(DISTINCT (SELECT nextval('s') FROM i WHERE i.id = o.k)) FROM o;
SELECT nextval('s');
SELECT count(DISTINCT (SELECT (SELECT nextval('s')) WHERE o.k >= 0)) FROM o;
SELECT nextval('s');
SELECT count(DISTINCT (SELECT sum((SELECT nextval('s') WHERE i.id > 0)) FROM i WHERE i.k = o.k)) FROM o;
SELECT nextval('s');
SELECT count(DISTINCT (WITH w AS (SELECT nextval('s') n) SELECT n FROM w WHERE o.id > 0)) FROM o;
SELECT nextval('s');
SELECT count(DISTINCT (WITH w AS (SELECT nextval('s') n, o.k) SELECT a.n FROM w a JOIN w b USING (n))) FROM o;
SELECT nextval('s');
SELECT count(DISTINCT (SELECT sum(i.id * 0 + (SELECT nextval('s') WHERE o.id > 0)) FROM i)) FROM o;
SELECT nextval('s');
SELECT count(DISTINCT q.n) FROM o, LATERAL (SELECT o.k, nextval('s') n) q;
SELECT nextval('s');
SELECT count(DISTINCT q.n) FROM o, LATERAL (SELECT o.k, gen_random_uuid() n FROM i) q;
SELECT count(*) FROM o WHERE id < 5 AND -1 NOT IN (SELECT nextval('s') FROM i WHERE i.k = o.k);
SELECT nextval('s');
SELECT count(*) FROM o LEFT JOIN i ON i.id = o.k AND (SELECT nextval('s') + o.id + i.id) > 0;
SELECT nextval('s');
SELECT count(DISTINCT CASE WHEN k = 1 THEN (SELECT md5(random()::text) WHERE true) END) FROM o;
SELECT count(DISTINCT CASE WHEN k = 1 THEN (SELECT (SELECT nextval('s')) + 1) END) FROM o;
SELECT nextval('s');
SELECT count((SELECT nextval('s') + o.k)) FILTER (WHERE k = 1) FROM o;
SELECT nextval('s');
WITH RECURSIVE c (n, v) AS (SELECT 1, 0::bigint UNION ALL SELECT n + 1, (SELECT nextval('s') WHERE c.n > 0) FROM c WHERE n < 4) SELECT count(DISTINCT v) FROM c;
SELECT nextval('s');
WITH RECURSIVE c (n, v) AS (SELECT 1, 0::bigint UNION ALL SELECT n + 1, (SELECT nextval('s')) FROM c WHERE n < 4) SELECT count(DISTINCT v) FROM c;
SELECT nextval('s');

-- Calls come after the sort and the limit, but are made for the rows that are skipped.
SELECT id, nextval('s') FROM o ORDER BY id DESC LIMIT 3 OFFSET 2;
SELECT nextval('s');
SELECT count(*) FROM (SELECT * FROM (SELECT nextval('s') FROM o) x LIMIT 3 OFFSET 2) q;
SELECT nextval('s');
SELECT id, CASE WHEN k = 1 THEN label(nextval('s') + id) END FROM o ORDER BY id DESC LIMIT 4;
SELECT nextval('s');
SELECT id, (SELECT nextval('s') FROM i WHERE i.id = o.k) > 0 FROM o ORDER BY id DESC LIMIT 3;
SELECT nextval('s');

-- A branch or a FILTER guards a volatile operand.
SELECT count(CASE WHEN nextval('s') % 2 = 0 THEN (SELECT nextval('t') + o.id) END) FROM o;
SELECT nextval('s'), nextval('t');
SELECT count(CASE nextval('s') % 3 WHEN 0 THEN label(nextval('t')) WHEN 1 THEN 'x' ELSE label(nextval('t')) END) FROM o;
SELECT nextval('s'), nextval('t');
SELECT count(CASE WHEN k IN (SELECT id FROM i WHERE id < 2) THEN label(nextval('s')) END) FROM o;
SELECT nextval('s');
SELECT count(*) FROM o WHERE k = 1 OR nextval('s') IN (SELECT -id FROM i);
SELECT nextval('s');
SELECT avg(nextval('s')) FILTER (WHERE k = 1) > 0, stddev(nextval('t')) FILTER (WHERE k = 2) > 0 FROM o;
SELECT nextval('s'), nextval('t');
SELECT count(*) FROM o WHERE (nextval('s'), 1) < (1000000, 2);
SELECT nextval('s');

-- Equal aggregates make their own calls.
SELECT DISTINCT count(nextval('s')) FROM o ORDER BY count(nextval('s'));
SELECT nextval('s');
SELECT count(a) + count(b) FROM (SELECT count(nextval('s')) OVER () a, count(nextval('s')) OVER () b FROM o) q;
SELECT nextval('s');
SELECT count(DISTINCT nextval('s')), count(DISTINCT nextval('s')) FROM o;
SELECT nextval('s');
SELECT cardinality(array_agg(DISTINCT nextval('s') ORDER BY nextval('s'))) FROM o;
SELECT nextval('s');
SELECT count(*) FROM (SELECT row_number() OVER (ORDER BY nextval('s')) FROM o) q;
SELECT nextval('s');

-- Writes.
UPDATE o SET n = (SELECT nextval('s') FROM i WHERE i.id = o.k);
SELECT nextval('s');
SELECT count(DISTINCT n) FROM o;
UPDATE r SET n = (SELECT nextval('s') FROM i WHERE i.id = r.k);
SELECT nextval('s');
SELECT count(DISTINCT n) FROM r;
MERGE INTO o USING i ON o.id = i.id WHEN MATCHED AND i.id < 3 THEN UPDATE SET n = length(label(nextval('s'))) WHEN MATCHED THEN UPDATE SET n = 0;
SELECT nextval('s');
INSERT INTO u VALUES (1, 0), (2, 0), (3, 0) ON CONFLICT (id) DO UPDATE SET n = (SELECT nextval('s') + u.n);
SELECT nextval('s');

-- The calls of one row are made from left to right.
SELECT (SELECT setval('s', 10)), (SELECT nextval('s')), (SELECT nextval('s'));
SELECT nextval('s'), draw(), currval('s'), draw();
SELECT same(nextval('s')), same(setval('t', 7));
SELECT set_config('app.x', 'z', false), same(length(current_setting('app.x')));

-- EXISTS discards only its own select list.
SELECT EXISTS (SELECT (SELECT set_config('app.x', 'no', false))), EXISTS (SELECT set_config('app.x', 'no', false) FROM o);
SELECT current_setting('app.x');
SELECT EXISTS (SELECT FROM (SELECT set_config('app.x', 'yes', false)) q);
SELECT current_setting('app.x');

-- A filter does not meet the rows that MATERIALIZED or EXCEPT has left out.
CREATE TABLE answer AS SELECT * FROM (VALUES (1, '7'), (1, '7'), (2, 'abc')) v (field, value);
WITH numbers AS MATERIALIZED (SELECT value FROM answer GROUP BY value HAVING max(field) = 1)
SELECT * FROM numbers a, numbers b WHERE a.value::int > 5 AND b.value::int > 5;
SELECT * FROM (SELECT value FROM answer EXCEPT ALL SELECT 'abc') numbers WHERE value::int > 5;
SELECT * FROM (SELECT value FROM answer EXCEPT SELECT value FROM answer WHERE field = 2) numbers WHERE value::int > 5;
