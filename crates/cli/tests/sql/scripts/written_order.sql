-- An ORDER BY in a subquery, view, WITH query or function holds for whatever reads its rows.
CREATE TABLE t (id int, k int, x int, tags int[]) DISTRIBUTED BY (id);
INSERT INTO t SELECT g, g % 5 + 1, g::bigint * 7919 % 1000003, ARRAY[g, -g] FROM generate_series(1, 400) g;
CREATE TABLE o AS SELECT k, json_build_object('k', k) AS doc FROM generate_series(1, 5) k;
ANALYZE t;
CREATE VIEW largest AS SELECT id, k, tags FROM t ORDER BY x DESC;
CREATE VIEW by_k AS SELECT id, k FROM t ORDER BY k, x;
CREATE FUNCTION largest_of(of_k int) RETURNS SETOF int LANGUAGE sql STABLE STRICT AS 'SELECT id FROM t WHERE k = of_k ORDER BY x DESC';
CREATE FUNCTION returned() RETURNS TABLE (id int, k int) LANGUAGE plpgsql AS 'BEGIN RETURN QUERY SELECT t.id, t.k FROM t ORDER BY x; END';
CREATE FUNCTION ids() RETURNS SETOF int LANGUAGE sql AS 'SELECT id FROM t ORDER BY x';

-- Limits.
SELECT id, (SELECT max(k) FROM o WHERE o.k < largest.k) FROM largest LIMIT 3 OFFSET 7;
SELECT id FROM largest WHERE k > (SELECT min(k) FROM o) LIMIT (SELECT count(*) FROM o);
SELECT id FROM largest WHERE k NOT IN (SELECT k FROM o WHERE k < 3) LIMIT 3;
SELECT id, unnest(tags) FROM largest LIMIT 5;
SELECT id, tag FROM largest, unnest(tags) tag WHERE k = 2 LIMIT 5;
SELECT id, n FROM largest, (SELECT count(*) AS n FROM o) total LIMIT 3;
SELECT id, sum(k) OVER () FROM (SELECT * FROM largest OFFSET 0) fenced LIMIT 3;
SELECT id FROM by_k ORDER BY k LIMIT 1;
WITH s AS MATERIALIZED (SELECT id FROM t ORDER BY x), u AS MATERIALIZED (SELECT id FROM s WHERE id % 2 = 0) SELECT id FROM u LIMIT 3;
SELECT k, (SELECT id FROM (SELECT * FROM largest_of(o.k + 0) id OFFSET 1) rest WHERE id > 3 LIMIT 1) FROM o;
SELECT k, (SELECT id FROM largest WHERE largest.k = o.k LIMIT 1) FROM o;
SELECT k, (WITH s AS (SELECT id FROM t WHERE t.k = o.k ORDER BY x) SELECT (SELECT id FROM s LIMIT 1) - (SELECT id FROM s OFFSET 1 LIMIT 1)) FROM o;
SELECT sum((SELECT tag FROM unnest(tags) tag WHERE tag % 7 <> 0 LIMIT 1)) FROM t;
SELECT id FROM (SELECT ids() AS id) s WHERE id > (SELECT avg(id) FROM t) LIMIT 3;
SELECT count(*) FROM (SELECT k, ids() FROM o) s;

-- Aggregates that collect.
SELECT md5(array_agg(id)::text) FROM by_k ORDER BY 1;
SELECT md5(string_agg(id::text, ',')) FROM (SELECT * FROM by_k ORDER BY k) again;
SELECT md5(string_agg(id::text, ',')) FROM ((SELECT id FROM largest) UNION ALL SELECT 0 UNION ALL (SELECT id FROM t ORDER BY id::text) UNION ALL VALUES (2), (1)) parts;
SELECT k, md5(string_agg(id::text, ',')) FROM o, largest_of(k) id GROUP BY k;
SELECT k, md5(string_agg(id::text, ',')) FROM o, LATERAL (SELECT id FROM t WHERE t.k = (doc ->> 'k')::int ORDER BY x LIMIT 40) s GROUP BY k;
SELECT md5(string_agg(id::text, ',')) FROM (SELECT k FROM o ORDER BY k DESC) o LEFT JOIN LATERAL largest_of(k + 1) id ON true;
SELECT k, md5(string_agg(id::text, ',')) FROM returned() GROUP BY k;
SELECT k, md5(ARRAY(SELECT id FROM largest WHERE largest.k = o.k AND id > (SELECT count(*) FROM o))::text) FROM o;
SELECT md5(json_agg(n)::text) FROM (SELECT id || ':' || count(*) OVER () AS n FROM largest WHERE k = 1) counted;
WITH s AS (SELECT * FROM by_k) SELECT k, md5(string_agg(id::text, ',')), (SELECT count(*) FROM s) FROM s GROUP BY ROLLUP (k);
WITH RECURSIVE r (id, depth) AS ((SELECT id, 0 FROM largest) UNION ALL SELECT id, depth + 1 FROM r WHERE depth < 1)
SELECT id % 3, md5(string_agg(id::text, ',')) FROM r GROUP BY 1;
WITH RECURSIVE endless (id) AS ((SELECT id FROM largest LIMIT 2) UNION ALL SELECT id + 1 FROM endless)
SELECT array_agg(id) FROM (SELECT id FROM endless LIMIT 5) first_rows;
-- Two readers of a WITH query agree on the order of rows that tie.
WITH s AS (SELECT id FROM t ORDER BY k) SELECT (SELECT string_agg(id::text, ',') FROM s) = (SELECT string_agg(id::text, ',') FROM s WHERE id > (SELECT -max(k) FROM o));
-- The elements of a row stay together, though rows tie.
SELECT count(*) FROM (SELECT tag, lag(tag) OVER () AS before FROM (SELECT unnest(tags) AS tag FROM (SELECT tags FROM t ORDER BY k) s) u) p WHERE tag < 0 AND before <> -tag;

-- Windows.
SELECT sum(n * id), sum(tile * id::bigint), sum(running % 1000), sum(r), sum(c), sum(l), sum(f) FROM (
    SELECT id, row_number() OVER () n, ntile(7) OVER () tile, sum(id) OVER (ROWS 2 PRECEDING) running, rank() OVER () r, count(*) OVER () c,
        last_value(id) OVER () l, first_value(id) OVER () f
    FROM largest
) w;
SELECT sum(n * id), sum(r), sum(l), sum(f), sum(s), sum(second), sum(earlier), sum(later) FROM (
    SELECT id, row_number() OVER w n, rank() OVER w r, last_value(id) OVER w l, first_value(id) OVER w f, sum(k) OVER w s,
        nth_value(id, 2) OVER (w RANGE CURRENT ROW EXCLUDE CURRENT ROW) AS second,
        last_value(id) OVER (w GROUPS BETWEEN 2 PRECEDING AND 1 PRECEDING) earlier,
        first_value(id) OVER (w GROUPS BETWEEN 1 FOLLOWING AND 2 FOLLOWING) later
    FROM by_k WINDOW w AS (ORDER BY k)
) w;
SELECT sum(l) FROM (SELECT first_value(id) OVER (ORDER BY k RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING) l FROM by_k) w;
SELECT DISTINCT k, md5(string_agg(id::text, ',') OVER (PARTITION BY k)) FROM (SELECT * FROM by_k WHERE id < 500) few;
SELECT k, id, row_number() OVER (PARTITION BY k) FROM by_k LIMIT 3;
SELECT DISTINCT ON (k) k, id FROM by_k ORDER BY k;
SELECT count(*) FROM (SELECT n, row_number() OVER () m FROM (SELECT row_number() OVER () n FROM (SELECT k FROM t ORDER BY k) s) a) b WHERE n <> m;

-- Sequences.
CREATE SEQUENCE s;
CREATE TABLE d (n bigint GENERATED ALWAYS AS IDENTITY, id int PRIMARY KEY, day date) DISTRIBUTED BY (id);
INSERT INTO d (id) SELECT id FROM largest WHERE k > (SELECT min(k) FROM o);
SELECT sum(n * id) FROM d;
TRUNCATE d RESTART IDENTITY;
WITH s AS (SELECT id FROM t ORDER BY x) INSERT INTO d (id) SELECT id FROM s ON CONFLICT DO NOTHING;
SELECT sum(n * id) FROM d;
TRUNCATE d RESTART IDENTITY;
WITH added AS (INSERT INTO d (id) SELECT id FROM largest RETURNING n, id) SELECT md5(string_agg(n || ':' || id, ',')) FROM added;
TRUNCATE d RESTART IDENTITY;
INSERT INTO d (id, day) WITH s AS (SELECT k, id FROM t ORDER BY x) SELECT k, date '2020-01-01' + id FROM s ON CONFLICT DO NOTHING RETURNING *;
INSERT INTO d (id) WITH s AS (SELECT id FROM t ORDER BY x LIMIT 100) SELECT id FROM s ON CONFLICT (id) DO UPDATE SET day = '2021-01-01';
SELECT sum(n * id), count(day) FROM d;
TRUNCATE d RESTART IDENTITY;
INSERT INTO d OVERRIDING SYSTEM VALUE SELECT nextval('s'), id, '2020-01-01' FROM t ORDER BY x;
SELECT sum(n * id) FROM d;
UPDATE d SET day = day + (numbered.n % 1000)::int FROM (SELECT id, nextval('s') AS n FROM by_k) numbered WHERE d.id = numbered.id;
SELECT sum((day - '2020-01-01') * id::bigint) FROM d;
SELECT nextval('s'), id FROM t ORDER BY x LIMIT 3;
SELECT nextval('s'), id FROM largest LIMIT 3;

-- A series and a VALUES list are numbered in their own order.
CREATE TABLE numbered (n serial, x int) DISTRIBUTED BY (x);
INSERT INTO numbered (x) SELECT g FROM generate_series(1, 20000) g;
INSERT INTO numbered (x) VALUES (20001), (20002), (20003);
INSERT INTO numbered (x) SELECT generate_series(20004, 30000);
INSERT INTO numbered (x) SELECT g FROM generate_series(30001, 330000) g LIMIT 10000;
SELECT count(*) FROM numbered WHERE n <> x;
SELECT g, row_number() OVER () FROM generate_series(-2000000000, 2000000000, (SELECT 200000000 * max(k) FROM o)) g ORDER BY 1;

-- One that is too long to sort gives a limit its first rows.
CREATE SEQUENCE for_endless;
SELECT count(*) FROM (SELECT * FROM (SELECT nextval('for_endless'), x FROM (SELECT generate_series(1, 100000000000) x) g) q LIMIT 3) first_rows;

-- The first side of a join keeps its order.
ANALYZE o;
SELECT id, doc::text FROM largest JOIN o USING (k) LIMIT 3;
SELECT md5(string_agg(id::text, ',')) FROM largest, o WHERE largest.k = o.k;

-- A sorted input of UNION ALL may be followed by an endless one.
WITH RECURSIVE endless (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM endless)
SELECT count(*) FROM (SELECT * FROM ((SELECT k FROM o ORDER BY k) UNION ALL SELECT n FROM endless) both_parts LIMIT 8) first_rows;
WITH RECURSIVE endless (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM endless)
SELECT count(*), min(k) FROM (SELECT * FROM ((SELECT k FROM o ORDER BY k) UNION ALL SELECT n FROM endless) both_parts WHERE k % 5 = 0 LIMIT 8) first_rows;
-- Its inner filter still protects the outer one.
WITH RECURSIVE few (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM few WHERE n < 9)
SELECT * FROM (SELECT * FROM ((SELECT k FROM o ORDER BY k) UNION ALL SELECT n FROM few) both_parts WHERE k <> 0) nonzero WHERE 10 / k > 1 LIMIT 8;

-- Frames that exclude peers.
SELECT sum(f::bigint * id), sum(l::bigint * id), sum(third::bigint * id), sum(s::bigint * id) FROM (
    SELECT id, first_value(id) OVER (w GROUPS 1 PRECEDING EXCLUDE GROUP) f,
        last_value(id) OVER (w RANGE BETWEEN CURRENT ROW AND 1 FOLLOWING EXCLUDE TIES) l,
        nth_value(id, 3) OVER (w RANGE UNBOUNDED PRECEDING EXCLUDE TIES) third,
        sum(id) OVER (w ROWS BETWEEN 90 PRECEDING AND 5 FOLLOWING EXCLUDE GROUP) s
    FROM by_k WINDOW w AS (ORDER BY k)
) w;
