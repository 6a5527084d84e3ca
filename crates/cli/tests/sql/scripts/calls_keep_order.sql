-- `nextval` may leave gaps in these. The rows and their written order must be PostgreSQL's, and the values must rise along it.
CREATE SEQUENCE s;
CREATE TABLE t AS SELECT id, id % 3 + 1 AS k FROM generate_series(1, 12) id;
CREATE TABLE o AS SELECT id, nullif(id % 4, 3) AS k FROM generate_series(1, 9) id;
CREATE VIEW numbered AS SELECT id, k, nextval('s') AS n FROM t ORDER BY id;

-- A limit over a union reads the branches in order.
SELECT array_agg(id), count(DISTINCT n) FROM (TABLE numbered UNION ALL TABLE numbered LIMIT 14) q;
SELECT array_agg(id), array_agg(id ORDER BY n) FROM (TABLE numbered UNION ALL TABLE numbered LIMIT 2) q;
SELECT array_agg(id), count(DISTINCT n) FROM (TABLE numbered UNION ALL (SELECT id, k, 0 FROM t ORDER BY id DESC) UNION ALL TABLE numbered LIMIT 25) q;
SELECT array_agg(id), max(n) FROM ((SELECT id, k, 0 AS n FROM t ORDER BY k DESC, id) UNION ALL TABLE numbered LIMIT 4) q;
SELECT array_agg(id), count(DISTINCT n)
FROM ((SELECT id, nextval('s') AS n FROM t ORDER BY -id) UNION ALL (SELECT id, nextval('s') FROM t ORDER BY id::text DESC) LIMIT 15) q;
SELECT array_agg(id), count(DISTINCT n) FROM ((TABLE numbered LIMIT 3) UNION ALL (TABLE numbered LIMIT 3) UNION ALL TABLE numbered LIMIT 4) q;
SELECT array_agg(id), count(DISTINCT n) FROM (SELECT * FROM (TABLE numbered UNION ALL TABLE numbered) u WHERE k = 1 AND n > 0 LIMIT 5) q;
SELECT array_agg(id) FROM (SELECT * FROM (TABLE numbered UNION ALL TABLE numbered) u WHERE n NOT IN (SELECT -id FROM t) LIMIT 14) q;
WITH w AS (TABLE numbered UNION ALL TABLE numbered) SELECT array_agg(id), count(DISTINCT n) FROM (TABLE w LIMIT 13) q;
CREATE TABLE stored (place serial, id int, is_numbered bool);
INSERT INTO stored (id, is_numbered) SELECT id, n > 0 FROM (TABLE numbered UNION ALL TABLE numbered) u LIMIT 14;
SELECT array_agg(id ORDER BY place), bool_and(is_numbered) FROM stored;

-- A correlated limit takes the first rows for each outer row, and the outer rows take turns.
SELECT array_agg(id ORDER BY n), count(DISTINCT n)
FROM (SELECT id, (SELECT n FROM numbered d WHERE d.id > o.id AND n % 3 = 0 LIMIT 1) FROM (SELECT * FROM o ORDER BY id DESC) o) q;
SELECT array_agg(pair), array_agg(pair ORDER BY n)
FROM (SELECT o.id || ':' || x.id AS pair, n FROM (SELECT * FROM o ORDER BY id) o, LATERAL (SELECT * FROM numbered d WHERE d.id > o.id AND n > 0 LIMIT 2) x) q;
SELECT array_agg(pair), array_agg(pair ORDER BY n)
FROM (SELECT o.id || ':' || x.id AS pair, n FROM (SELECT * FROM o ORDER BY id) o, LATERAL (TABLE numbered LIMIT o.id) x) q;
SELECT array_agg(pair ORDER BY n)
FROM (SELECT o.id || ':' || x.id AS pair, n FROM (SELECT * FROM o ORDER BY id) o, LATERAL (TABLE numbered LIMIT (SELECT min(id) FROM t WHERE k = o.id)) x) q;

-- A condition is tested after the calls.
SELECT array_agg(id ORDER BY n) FROM numbered WHERE id > (SELECT 9 + floor(random())::int);
SELECT array_agg(id ORDER BY n) FROM numbered WHERE id <> ALL (ARRAY(SELECT id FROM t ORDER BY id LIMIT 9));
SELECT array_agg(id ORDER BY n) FROM numbered WHERE id::text LIKE ANY (string_to_array(k || ',1%', ','));
SELECT array_agg(id ORDER BY n) FROM numbered WHERE CASE WHEN id > 100 THEN id = (SELECT 1 / (id - id) FROM t ORDER BY id LIMIT 1) ELSE id < 4 END;
SELECT o.id, d.n > 0 FROM o LEFT JOIN numbered d USING (id) WHERE o.id = (SELECT 7);
SELECT array_agg(id), array_agg(id ORDER BY n)
FROM (SELECT id, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t ORDER BY id DESC) q WHERE r <= 2;
SELECT array_agg(id ORDER BY n) FROM (SELECT id, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t ORDER BY k, id) q WHERE r = 1;
SELECT setval('s', 1);
