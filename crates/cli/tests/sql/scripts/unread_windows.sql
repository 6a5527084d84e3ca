-- A window whose result nothing reads does not sort the rows, so they keep the order that they had beneath it.
CREATE TABLE t AS SELECT id, id % 7 AS k, md5(id::text) AS x FROM generate_series(1, 300) id;
CREATE VIEW newest AS SELECT * FROM t ORDER BY id DESC;
CREATE VIEW ranked AS SELECT id, k, rank() OVER (ORDER BY x) AS r, 100 / count(*) OVER (PARTITION BY k) AS share FROM newest;

SELECT id FROM ranked LIMIT 3;
SELECT md5(string_agg(id::text, ',')) FROM ranked;
SELECT sum(id * n) FROM (SELECT id, row_number() OVER () AS n FROM ranked WHERE k <> 2) numbered;
SELECT ARRAY(SELECT id FROM (SELECT id, r + 1 AS next FROM ranked OFFSET 0) q LIMIT 4);
SELECT g, (SELECT id FROM ranked WHERE id < 10 * g LIMIT 1) FROM generate_series(1, 3) g ORDER BY g;
SELECT array_agg(g) FROM (SELECT g, rank() OVER (ORDER BY g DESC) FROM generate_series(1, 5) g) q;
CREATE TABLE copied (n serial, id int);
INSERT INTO copied (id) SELECT id FROM ranked;
SELECT sum(n * id) FROM copied;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n FROM (SELECT n, rank() OVER (ORDER BY n DESC) FROM r) q LIMIT 2;

-- Nor does it through a UNION ALL, a function that PostgreSQL merges into its caller, a computed limit or an unused subquery.
CREATE FUNCTION merged(int) RETURNS TABLE (id int, r bigint) LANGUAGE sql STABLE AS 'SELECT id, r FROM ranked WHERE id > $1';
SELECT id FROM (TABLE ranked UNION ALL TABLE ranked) u LIMIT 3;
SELECT md5(string_agg(id::text, ',')) FROM (SELECT id, r FROM ranked UNION ALL SELECT 0, NULL UNION ALL SELECT k, r FROM ranked) u;
SELECT id FROM merged(0) LIMIT 3;
SELECT sum(id) FROM (SELECT id, r FROM ranked LIMIT (SELECT 3)) q;
SELECT id FROM (SELECT id, (SELECT t.id FROM t WHERE r IS NULL) AS other FROM ranked) q LIMIT 3;
SELECT id FROM (SELECT id, (SELECT max(id) FROM t WHERE id < r), r IN (SELECT k FROM t) FROM ranked) q LIMIT 3;

-- Nor in a NOT MATERIALIZED query, or if only a branch that constants rule out reads it.
WITH w AS NOT MATERIALIZED (TABLE ranked) SELECT id, (SELECT count(*) FROM w) FROM w LIMIT 3;
SELECT id FROM ranked WHERE CASE WHEN true THEN id > 0 ELSE r > 1 END LIMIT 3;
SELECT CASE 2 WHEN 1 THEN r WHEN 2 THEN id ELSE r END, coalesce(1, r), r > 1 AND 1 = 0 FROM ranked WHERE 1 = 1 OR r > 5 LIMIT 3;

-- One that is read does, wherever that is.
SELECT id, r FROM ranked LIMIT 3;
SELECT id FROM ranked WHERE r > 5 LIMIT 3;
SELECT id, (SELECT max(id) FROM t WHERE id < r) FROM ranked LIMIT 3;
SELECT id, generate_series(1, r) FROM ranked LIMIT 4;
SELECT id FROM ranked ORDER BY r DESC LIMIT 3;
SELECT id, sum(r) OVER (ROWS 1 PRECEDING) FROM ranked LIMIT 3;
SELECT count(*) FROM (SELECT share FROM ranked GROUP BY share) q;
SELECT count(*) FROM (SELECT r FROM ranked GROUP BY ROLLUP (r)) q;
SELECT count(*) FROM ranked JOIN t ON t.id = r;
SELECT count(*) FROM t WHERE id IN (SELECT r FROM ranked);
SELECT count(*) FROM (SELECT r FROM ranked UNION SELECT 0) q;
SELECT id, r FROM merged(0) LIMIT 3;
SELECT sum(id * b) FROM (SELECT id, r AS a, r AS b FROM ranked UNION ALL SELECT id, r, share FROM ranked) u;
SELECT sum(id * r) FROM (SELECT id, r FROM ranked LIMIT (SELECT 3)) q;
SELECT sum(id) FROM (SELECT id, r IN (SELECT k FROM t) AS is_early FROM ranked) q WHERE is_early;
SELECT sum(b) FROM ranked, LATERAL (SELECT id, r UNION ALL SELECT id, share) u (a, b);
WITH w AS NOT MATERIALIZED (TABLE ranked) SELECT id, r, (SELECT count(*) FROM w) FROM w LIMIT 3;
WITH w AS NOT MATERIALIZED (TABLE ranked) SELECT count(*), (SELECT sum(id * r) FROM w) FROM w;
SELECT CASE WHEN false THEN 0 WHEN id > 5 THEN r WHEN true THEN 1 END FROM ranked LIMIT 3;
SELECT coalesce(NULL::int, r) FROM ranked WHERE 1 = 0 OR r > 5 LIMIT 3;

-- So does one in a WITH query that is stored, or in a function that is called.
WITH w AS MATERIALIZED (SELECT id, r FROM ranked) SELECT id FROM w LIMIT 3;
WITH w AS (SELECT id, r FROM ranked) SELECT id, (SELECT count(*) FROM w) FROM w LIMIT 3;
CREATE FUNCTION called() RETURNS TABLE (id int, r bigint) LANGUAGE sql AS 'SELECT id, r FROM ranked';
SELECT id FROM called() LIMIT 3;
CREATE FUNCTION best(OUT id int, OUT r bigint) LANGUAGE sql STABLE AS 'SELECT id, r FROM ranked';
SELECT id FROM best();
CREATE FUNCTION strictly(int) RETURNS TABLE (id int, r bigint) LANGUAGE sql STABLE STRICT AS 'SELECT id, r FROM ranked';
SELECT id FROM strictly(0) LIMIT 3;
SELECT id FROM merged((SELECT 0)) LIMIT 3;

-- And one in a set operation that does more than append rows of the same types.
SELECT id FROM (SELECT id, r FROM ranked UNION ALL SELECT 0, 0) u LIMIT 3;
SELECT id FROM (TABLE ranked UNION ALL TABLE ranked LIMIT 5) u LIMIT 3;
SELECT id FROM (WITH w AS (TABLE ranked) TABLE w UNION ALL TABLE ranked) u LIMIT 3;
