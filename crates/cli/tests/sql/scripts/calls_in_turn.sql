-- As in counted_calls.sql, the next value of the sequence counts the calls that the statement before has made.
CREATE TABLE o AS SELECT id, id % 3 + 1 AS k FROM generate_series(1, 40) id;
CREATE TABLE i AS SELECT id, id % 3 + 1 AS k FROM generate_series(1, 6) id;
CREATE TABLE e (id int);
CREATE SEQUENCE s;
CREATE FUNCTION label(n bigint) RETURNS text LANGUAGE sql IMMUTABLE AS $$ SELECT 'no. ' || n $$;
CREATE FUNCTION same(n bigint) RETURNS bigint LANGUAGE plpgsql AS 'BEGIN RETURN n; END';
CREATE VIEW shuffled AS SELECT * FROM o ORDER BY md5(id::text);

-- A correlated subquery draws for one outer row after another.
SELECT id, (SELECT nextval('s') FROM i WHERE i.id = q.k) FROM shuffled q;
SELECT id, (SELECT nextval('s') + q.k * 1000) FROM shuffled q;
SELECT id, (SELECT nextval('s') FROM i WHERE i.id = o.k) FROM o ORDER BY id DESC LIMIT 5 OFFSET 2;
SELECT id, (SELECT max(nextval('s')) FROM i WHERE i.k = q.k) FROM shuffled q;
SELECT id, (SELECT sum(nextval('s')) FILTER (WHERE i.id > 2) FROM i WHERE i.k = q.k) FROM shuffled q;
SELECT id, (SELECT nextval('s') FROM i WHERE i.k = q.k ORDER BY i.id LIMIT 1) FROM shuffled q;
SELECT id, ARRAY(SELECT nextval('s') * 10 + i.id FROM i WHERE i.k = q.k ORDER BY i.id DESC) FROM shuffled q;
SELECT id, CASE WHEN k = 1 THEN (SELECT nextval('s') FROM i WHERE i.id = q.k) END FROM shuffled q;
SELECT id, (SELECT (SELECT nextval('s') FROM i j WHERE j.id = i.id) FROM i WHERE i.id = q.k) FROM shuffled q;
SELECT id, (SELECT count(*) FROM i JOIN i j ON i.id = j.id AND nextval('s') % 2 = i.k - j.k WHERE i.id = q.k) FROM shuffled q;
SELECT id, 0 IN (SELECT nextval('s') % 7 FROM i WHERE i.id = q.k) FROM shuffled q;
SELECT id FROM (SELECT * FROM shuffled OFFSET 0) q WHERE (SELECT nextval('s') FROM i WHERE i.id = q.k) % 4 = 0;
SELECT q.id, l.n FROM shuffled q, LATERAL (SELECT nextval('s') + 0 * q.k AS n) l;
SELECT q.id, l.n FROM shuffled q LEFT JOIN LATERAL (SELECT nextval('s') AS n FROM i WHERE i.id = q.k + 4) l ON true;
SELECT g, (SELECT nextval('s') FROM i WHERE i.id = g % 3 + 1) FROM generate_series(30, 1, -1) g;
SELECT id, (SELECT nextval('s') FROM i WHERE i.id = q.k) FROM shuffled q LIMIT 9;
SELECT g, (SELECT nextval('s') WHERE g > 0) FROM (SELECT generate_series(1, 10000000000) AS g) endless LIMIT 3;
WITH w AS MATERIALIZED (TABLE shuffled) SELECT id, (SELECT nextval('s') FROM i WHERE i.id = w.k) FROM w;
CREATE TABLE numbered AS SELECT id, (SELECT nextval('s') FROM i WHERE i.id = q.k) AS n FROM shuffled q;
TABLE numbered;
-- Whatever the order of the outer rows, the inner ones keep theirs.
SELECT bool_and(a[1] > a[2]) FROM (SELECT ARRAY(SELECT n FROM (SELECT id, nextval('s') n FROM i WHERE i.k = o.k ORDER BY id DESC) x ORDER BY id) a FROM o) q;
SELECT nextval('s');

-- A correlated subquery keeps its turns in its windows and outer joins.
SELECT id, (SELECT max(n) FROM (SELECT sum(nextval('s')) OVER () AS n FROM i WHERE i.k = q.k) w) FROM shuffled q;
SELECT id, ARRAY(SELECT sum(nextval('s')) FILTER (WHERE i.id > 1) OVER (ORDER BY i.id DESC) FROM i WHERE i.k = q.k ORDER BY i.id) FROM shuffled q;
SELECT id, (SELECT count(j.id) FROM i LEFT JOIN i j ON j.id = i.id AND (nextval('s') + i.k * j.k) % 2 = 0 WHERE i.id = q.k) FROM shuffled q;
SELECT id, (SELECT count(*) FROM (SELECT * FROM i WHERE i.id = q.k) i FULL JOIN i j ON j.id = i.id AND (nextval('s') + i.k * j.k) % 2 = 0) FROM shuffled q;
SELECT nextval('s');

-- Calls are made for the rows that are skipped, however those are counted.
SELECT id, nextval('s') FROM o ORDER BY id OFFSET (SELECT 5) LIMIT 3;
SELECT id, nextval('s') FROM o ORDER BY id OFFSET 5 LIMIT (SELECT 3);
SELECT id, nextval('s') FROM o ORDER BY id OFFSET (SELECT 37);
SELECT id, nextval('s') FROM o ORDER BY id OFFSET (SELECT 50) LIMIT 1;
SELECT id, nextval('s') FROM o ORDER BY id OFFSET (SELECT 5) LIMIT (SELECT 0);
SELECT id, nextval('s') FROM o ORDER BY id OFFSET (SELECT NULL::int) LIMIT 2;
SELECT id, nextval('s') FROM e ORDER BY id OFFSET (SELECT -1);
SELECT k, nextval('s') FROM i ORDER BY k OFFSET 4 FETCH FIRST 1 ROW WITH TIES;
SELECT * FROM (SELECT id, nextval('s') FROM o ORDER BY id OFFSET (SELECT 5) LIMIT 3) q WHERE id > 6;
SELECT id, (SELECT nextval('s') FROM i ORDER BY i.id OFFSET q.k LIMIT 1) FROM shuffled q;
SELECT nextval('s');

-- A left join to a grouping that nothing reads is dropped, with its calls. An effect that the join might spare is refused.
-- expect: 0A000
SELECT count(*) FROM o LEFT JOIN (SELECT k, max(setval('s', 7)) FROM i GROUP BY k) g USING (k);
SELECT count(*) FROM o LEFT JOIN (SELECT k, setval('s', 7) FROM i GROUP BY k HAVING count(*) > 1 ORDER BY k LIMIT 2) g USING (k);
SELECT count(*) FROM o LEFT JOIN (SELECT k, same(1 / (k - k)) FROM i GROUP BY k) g USING (k);
SELECT count(*) FROM o LEFT JOIN (SELECT k, (SELECT nextval('s') + k) FROM i GROUP BY k) g USING (k);
SELECT count(*) FROM o LEFT JOIN (SELECT DISTINCT ON (k) k, nextval('s') FROM i) g USING (k);
SELECT nextval('s');
SELECT count(*) FROM o LEFT JOIN (SELECT DISTINCT ON (id) k, nextval('s') FROM i) g USING (k);
SELECT nextval('s');
-- expect: 0A000
SELECT count(g.k) FROM o LEFT JOIN (SELECT k, max(setval('s', 7)) FROM i GROUP BY k) g USING (k);
SELECT nextval('s');

-- An item that a LATERAL query only joins is computed once, and any other for each outer row.
CREATE VIEW one_draw AS SELECT nextval('s') AS n;
-- expect: true
SELECT 40 = (SELECT count(DISTINCT n) FROM o, LATERAL (SELECT n + 0 * o.id AS n FROM one_draw) l);
SELECT count(DISTINCT n) FROM o, LATERAL (SELECT n FROM one_draw WHERE n > -o.id) l;
-- expect: true
SELECT 40 = (SELECT count(DISTINCT n) FROM o LEFT JOIN LATERAL (SELECT n + 0 * o.id AS n FROM one_draw) l ON true);
SELECT count(DISTINCT n) FROM o, LATERAL (SELECT max(n + 0 * o.id) AS n FROM one_draw) l;
SELECT count(DISTINCT n) FROM o, LATERAL (SELECT n + 0 * o.id AS n FROM one_draw LIMIT 1) l;
SELECT count(DISTINCT n) FROM o LEFT JOIN LATERAL (SELECT coalesce(n, o.id) AS n FROM one_draw) l ON true;
-- These could be false only once in 2 to the 39th runs.
SELECT count(*) BETWEEN 1 AND 39 FROM o WHERE EXISTS (SELECT FROM e WHERE e.id = o.id UNION ALL SELECT WHERE random() < 0.5);
SELECT count(*) BETWEEN 1 AND 39 FROM o WHERE EXISTS (SELECT FROM (SELECT random() AS x) d HAVING max(x + 0 * o.id) < 0.5);
SELECT setval('s', 1);

-- The rows that are read of a WITH query get the first values. Others may leave a gap.
WITH w AS (SELECT id, nextval('s') FROM o ORDER BY id) SELECT * FROM w LIMIT 2;
WITH w AS (SELECT id, nextval('s') FROM o ORDER BY id DESC) SELECT * FROM w LIMIT 2 OFFSET 3;
WITH w AS (SELECT id, nextval('s') FROM o ORDER BY id LIMIT 10) SELECT * FROM w LIMIT 2;
WITH w AS (SELECT id, nextval('s') FROM o ORDER BY id) SELECT * FROM w WHERE id % 3 = 0 LIMIT 2;
SELECT setval('s', 147);
WITH w AS (SELECT id, nextval('s') FROM o ORDER BY id) (SELECT * FROM w LIMIT 2) UNION ALL (SELECT * FROM w LIMIT 4);
WITH w AS (SELECT id, nextval('s') n FROM o ORDER BY id), v AS MATERIALIZED (SELECT n + 1 AS m FROM w) SELECT * FROM v LIMIT 3;
WITH w AS (SELECT id, nextval('s') n FROM o ORDER BY id) SELECT (SELECT n FROM w LIMIT 1), EXISTS (SELECT FROM w);
WITH w AS (SELECT id, nextval('s') FROM o ORDER BY id) SELECT * FROM w ORDER BY -id LIMIT 2;
SELECT * FROM (SELECT id, nextval('s') FROM o ORDER BY id OFFSET 0) q LIMIT 2;
SELECT * FROM (SELECT id, nextval('s') FROM o ORDER BY id) q WHERE id > 3 LIMIT 2;
WITH w AS (SELECT * FROM (SELECT *, nextval('s') FROM o ORDER BY id) q WHERE k = 1) SELECT * FROM w WHERE id > 7 LIMIT 2;
SELECT setval('s', 203);
WITH w AS (SELECT id, nextval('s') FROM o ORDER BY id) SELECT *, (SELECT k FROM i WHERE i.id = w.id) FROM w LIMIT 2;
WITH w AS (SELECT id, nextval('s') FROM o ORDER BY id) SELECT * FROM (TABLE w UNION ALL SELECT 0, 0) u LIMIT 2;
WITH a AS (SELECT nextval('s') n), b AS (SELECT nextval('s') + (SELECT n FROM a) + (SELECT n FROM a) n)
SELECT (SELECT n FROM b), (SELECT n FROM b), (SELECT n FROM a) FROM o WHERE id < 0;
WITH a AS (SELECT nextval('s') n), b AS (SELECT n + 1 AS n FROM a) SELECT (SELECT n FROM b), (SELECT n FROM b) FROM o WHERE id < 3;
SELECT nextval('s');

-- BETWEEN and IN compute their operands again for each comparison that they come to.
-- expect: 0A000
SELECT (SELECT nextval('s')) - currval('s') BETWEEN 0 AND 0 IS NOT NULL;
SELECT nextval('s');
SELECT (SELECT nextval('s')) BETWEEN 0 AND 1000000, (SELECT nextval('s')) BETWEEN 1000000 AND 0;
SELECT nextval('s');
SELECT count(*) FROM o WHERE (SELECT nextval('s') + 0 * o.id) NOT BETWEEN id * 1000000 - 20500000 AND 0;
SELECT nextval('s');
SELECT count(*) FROM o WHERE label(nextval('s')) BETWEEN 'a' AND 'z';
SELECT nextval('s');
SELECT -1 BETWEEN SYMMETRIC (SELECT nextval('s')) AND (SELECT -2);
SELECT nextval('s');
SELECT count(*) FROM o WHERE nextval('s') * 0 + 1 IN (5, k, id);
SELECT nextval('s');
SELECT id, nextval('s') * 0 + 1 NOT IN (k, 5, 6, (SELECT 7)) FROM o;
SELECT nextval('s');
SELECT (SELECT nextval('s')) IN (0, k), nextval('s') > 0 FROM i;
SELECT nextval('s');
SELECT ((SELECT nextval('s')), 1) IN ((0, 1), (-1, 1));
SELECT nextval('s');
SELECT label(same(k)) BETWEEN 'a' AND 'z', label(same(k)) IN ('no. 1', 'no. 2') FROM o GROUP BY label(same(k));
SELECT count(*) FROM o WHERE nextval('s') = ANY (ARRAY[-k, -id]);
SELECT nextval('s');

-- All grouping sets, windows and bounds of a frame see one value for each row, and so does OVERLAPS.
SELECT k, string_agg(nextval('s')::text, '') > '', count(nextval('s')) FILTER (WHERE id < 9) FROM o GROUP BY ROLLUP (k);
SELECT nextval('s');
SELECT max(n) FROM (SELECT count(*) OVER (ORDER BY nextval('s') RANGE 1 PRECEDING) AS n FROM o) q;
SELECT nextval('s');
SELECT bool_and(a = b) FROM (SELECT rank() OVER (ORDER BY random()) a, rank() OVER (ORDER BY random(), id) b FROM o) q;
SELECT count(*) FROM o WHERE (date '2020-01-01' + nextval('s')::int, interval '1 day') OVERLAPS (date '2000-01-01', date '2100-01-01');
SELECT nextval('s');

-- Each row of VALUES draws its defaults before the next makes its calls.
CREATE TABLE d (id serial, previous bigint, other int GENERATED ALWAYS AS IDENTITY);
CREATE FUNCTION last_id() RETURNS bigint LANGUAGE plpgsql AS $$ BEGIN RETURN currval('d_id_seq'); END $$;
INSERT INTO d (previous) VALUES (0), (last_id()), (last_id()), (1) RETURNING *;
INSERT INTO d VALUES (DEFAULT, last_id()), (100, last_id()), (DEFAULT, last_id()) RETURNING *;
INSERT INTO d (previous) VALUES (nextval('d_id_seq')), (0), (nextval('d_id_seq')) RETURNING *;
INSERT INTO d (previous) VALUES (same(1)), (same(2)) RETURNING *;
TABLE d;
VALUES (nextval('s'), nextval('s')), (nextval('s'), nextval('s'));
