-- A written order holds on either side of a join, and a window's ORDER BY holds for whatever numbers or collects its rows.
CREATE TABLE t AS SELECT id, id % 7 AS k, md5(id::text) AS x FROM generate_series(1, 3000) id;
CREATE TABLE lookup AS SELECT k FROM generate_series(1, 7) k;
CREATE TABLE twice AS SELECT k % 2 AS k, json_build_object('k', k % 2) AS doc FROM generate_series(1, 4) k;
ANALYZE t;
ANALYZE lookup;
ANALYZE twice;
CREATE VIEW sorted AS SELECT * FROM t ORDER BY x;
CREATE VIEW ranked AS SELECT id, k, rank() OVER (PARTITION BY k ORDER BY x DESC) AS r FROM t;

-- The second side of a join.
SELECT md5(string_agg(id::text, ',')) FROM lookup JOIN sorted USING (k);
SELECT id FROM lookup, sorted WHERE lookup.k = sorted.k LIMIT 3 OFFSET 5;
SELECT id FROM generate_series(1, 3) g JOIN sorted ON g = k LIMIT 3;
SELECT md5(string_agg(coalesce(id, 0)::text, ',')) FROM lookup LEFT JOIN sorted USING (k);
SELECT md5(string_agg(coalesce(id, 0)::text, ',')) FROM (SELECT * FROM t ORDER BY x DESC) s RIGHT JOIN lookup USING (k);
SELECT md5(string_agg(coalesce(id, 0)::text, ',')) FROM sorted FULL JOIN lookup USING (k);
SELECT md5(string_agg(coalesce(id, 0)::text, ',')) FROM lookup FULL JOIN sorted USING (k);
SELECT sum(n * id) FROM (SELECT id, row_number() OVER () AS n FROM lookup a JOIN lookup b USING (k) JOIN sorted USING (k)) numbered;
SELECT md5(string_agg(id::text, ',')) FROM lookup JOIN (SELECT id, k, row_number() OVER (ORDER BY x) FROM t ORDER BY 3) s USING (k);

-- Another window.
SELECT sum(n * r) FROM (SELECT row_number() OVER () AS n, rank() OVER (ORDER BY x) AS r FROM t) w;
SELECT sum(n * id) FROM (SELECT id, row_number() OVER (PARTITION BY k) AS n, rank() OVER (PARTITION BY k ORDER BY x) AS r FROM t) w WHERE r > 0;
SELECT sum(n * id), sum(r) FROM (SELECT id, row_number() OVER (ORDER BY k) AS n, rank() OVER (ORDER BY k, x) AS r FROM t) w;
SELECT sum(n * a), sum(n * b) FROM (SELECT row_number() OVER () AS n, rank() OVER (ORDER BY x) AS a, rank() OVER (ORDER BY id) AS b FROM t) w;
SELECT count(*) FROM (SELECT r, row_number() OVER () AS n FROM (SELECT row_number() OVER (ORDER BY k) AS r FROM t) q) w WHERE r <> n;
SELECT md5(string_agg(id || ':' || r, ',')) FROM ranked;
SELECT md5(string_agg(id || ':' || r, ',')) FROM ranked JOIN lookup USING (k);
SELECT id, rank() OVER (PARTITION BY k ORDER BY k DESC, x) FROM t LIMIT 3;
SELECT * FROM ranked WHERE r > 5 LIMIT 3;
SELECT * FROM ranked ORDER BY k LIMIT 3;
SELECT id, row_number() OVER (ORDER BY x) FROM t LIMIT 3;
WITH w AS (SELECT * FROM ranked) SELECT (SELECT id + r FROM w LIMIT 1), (SELECT id FROM w LIMIT 1 OFFSET 1000);
CREATE TABLE numbered (n serial, r bigint) DISTRIBUTED BY (r);
INSERT INTO numbered (r) SELECT row_number() OVER (ORDER BY k) FROM t;
SELECT count(*) FROM numbered WHERE n <> r;

-- The LATERAL rows of one left row stay together, though another has the same arguments.
SELECT k, md5(string_agg(id::text, ',')) FROM twice, LATERAL (SELECT id FROM t WHERE t.k = twice.k ORDER BY x) l GROUP BY k;
SELECT k, string_agg(id::text, ',') FROM twice LEFT JOIN LATERAL (SELECT id FROM t WHERE t.k = (doc ->> 'k')::int ORDER BY x LIMIT 3) l ON true GROUP BY k;
SELECT a.k, string_agg(id::text, ',') FROM twice a, twice b, LATERAL (SELECT id FROM t WHERE t.k = a.k * b.k * 0 ORDER BY x LIMIT 3) l GROUP BY a.k;
SELECT a.k, string_agg(id::text, ',') FROM twice a, twice b, LATERAL (SELECT id FROM t WHERE t.k = a.k ORDER BY x LIMIT 3) l, lookup c
WHERE a.k = b.k AND c.k = a.k + 1 GROUP BY a.k;
SELECT md5(string_agg(id || ':' || g, ',')) FROM sorted, twice, generate_series(id, id + 2) g WHERE sorted.k = twice.k;

-- A window's order holds on the second side of a join, and if its keys are volatile. A recursion that ends may be the first side.
SELECT md5(string_agg(id || ':' || r, ',')) FROM lookup JOIN ranked USING (k);
SELECT count(*) FROM (SELECT r, row_number() OVER () AS n FROM (SELECT row_number() OVER (ORDER BY random()) AS r FROM t) q, (SELECT max(k) FROM lookup) m) w WHERE r <> n;
WITH RECURSIVE few (k) AS (SELECT 1 UNION ALL SELECT k + 1 FROM few WHERE k < 4) SELECT md5(string_agg(id::text, ',')) FROM few JOIN sorted USING (k);

-- A function reads a window's rows in their order.
CREATE FUNCTION first_ranked() RETURNS bigint LANGUAGE plpgsql AS 'DECLARE v bigint; BEGIN SELECT id * 10000 + r INTO v FROM ranked; RETURN v; END';
CREATE FUNCTION all_ranked() RETURNS SETOF bigint LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT id * 10000 + r FROM ranked; END';
SELECT first_ranked();
SELECT * FROM all_ranked() LIMIT 3 OFFSET 1000;

-- Which of two windows comes last depends on where their keys are first named.
SELECT id, lag(id) OVER (), rank() OVER b, rank() OVER a FROM t WHERE id < 20 WINDOW a AS (ORDER BY x), b AS (ORDER BY -id);
SELECT id, lag(id) OVER (), rank() OVER (ORDER BY x), rank() OVER (ORDER BY id DESC) FROM t WHERE id < 20 GROUP BY id, x;
SELECT id, lag(id) OVER (), rank() OVER (ORDER BY x), rank() OVER (ORDER BY id DESC) FROM t WHERE id < 20 ORDER BY id;

-- A stored recursion does not displace the order of the side that it is joined with.
WITH RECURSIVE few (k) AS MATERIALIZED (SELECT 1 UNION ALL SELECT k + 1 FROM few WHERE k < 4) SELECT id FROM few JOIN sorted USING (k) LIMIT 3;

-- The first rows of a product do not take all of its pairs.
SELECT count(*) FROM (SELECT a.id + b.id + c.id + s.id FROM t a, t b, t c, sorted s LIMIT 5) first_rows;
SELECT count(*) FROM (SELECT r FROM ranked, t a, t b, t c LIMIT 1 OFFSET 20) first_rows;
SELECT id FROM sorted, twice LIMIT 6 OFFSET 3;
SELECT id FROM twice, sorted LIMIT 1;
SELECT k, (SELECT s.id FROM (SELECT * FROM sorted WHERE sorted.k = lookup.k) s, twice LIMIT 1 OFFSET 5) FROM lookup;
