-- The rows that an INSERT returns to a WITH query's reader keep the order of a list, a series or an array.
CREATE TABLE t (id int PRIMARY KEY, k int DEFAULT 0) DISTRIBUTED BY (id);
CREATE TABLE plain (n serial, id int) DISTRIBUTED BY (id);
CREATE TABLE o AS SELECT id, md5(id::text) AS x FROM generate_series(1, 20) id;

WITH added AS (INSERT INTO plain (id) SELECT id * 10 + g FROM (SELECT id FROM o ORDER BY x LIMIT 1) s, unnest(ARRAY[7, 1, 9, 3, 5, 2]) g RETURNING *)
SELECT string_agg(n || ':' || id, ',') FROM added;
WITH added AS (INSERT INTO plain (id) VALUES (7), (1), (9), (3), (5), (2) RETURNING *) SELECT array_agg(id), array_agg(id ORDER BY n) FROM added;
WITH added AS (INSERT INTO plain (id) SELECT generate_series(40, 1, -3) RETURNING id) SELECT ARRAY(SELECT id FROM added);
WITH added AS (INSERT INTO t VALUES (7), (1), (9), (3), (5), (2) RETURNING id) SELECT id, row_number() OVER () FROM added;
WITH added AS (INSERT INTO t VALUES (8), (1), (6), (3), (4), (0) ON CONFLICT DO NOTHING RETURNING id) SELECT array_agg(id) FROM added;
WITH added AS (INSERT INTO t VALUES (18), (1), (16), (3), (14) ON CONFLICT (id) DO UPDATE SET k = 1 RETURNING *) SELECT array_agg(id + k) FROM added;
WITH added AS (INSERT INTO t SELECT unnest(ARRAY[27, 21, 29, 23, 25]) RETURNING id) INSERT INTO plain (id) SELECT id FROM added;
SELECT array_agg(id ORDER BY n) FROM plain;
