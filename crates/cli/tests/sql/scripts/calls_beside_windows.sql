-- An outer condition waits for the calls of a select list that has windows, unless PostgreSQL takes it into that query.
CREATE TABLE t AS SELECT id, id % 3 AS k, (id % 4)::numeric(5, 1) AS m, 'g' || id % 2 AS g FROM generate_series(1, 60) id;
CREATE SEQUENCE s;
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (ORDER BY id) AS r FROM t) numbered WHERE id = 10;
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (ORDER BY id) AS r FROM t) numbered WHERE id = (SELECT 10);
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (ORDER BY id) AS r FROM t) numbered WHERE r > 58;
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (ORDER BY id) AS r FROM t) numbered WHERE id > 10 LIMIT 2;
SELECT setval('s', 192);
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (ORDER BY id) AS r FROM t) numbered WHERE id = 10 OR n = 0;
SELECT count(*) FROM (SELECT id, k, nextval('s') AS n, rank() OVER (ORDER BY id) AS r FROM t) numbered WHERE id = 10;
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (ORDER BY id) AS r FROM t) numbered JOIN t USING (id) WHERE t.id = 10;
SELECT n, r FROM t LEFT JOIN (SELECT id, k, nextval('s') AS n, rank() OVER (ORDER BY id) AS r FROM t) q ON q.id = t.id AND q.id < 3 WHERE t.id < 5 ORDER BY t.id;
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (ORDER BY id) AS r FROM t UNION ALL SELECT id, k, 0, 0 FROM t) u WHERE id = 10 ORDER BY n;
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t ORDER BY id DESC) sorted WHERE id = 10;
SELECT * FROM (SELECT id, nextval('s'), rank() OVER (PARTITION BY k ORDER BY id), sum(id) OVER (), k FROM t ORDER BY id) q WHERE k = 1 AND id < 9;
SELECT * FROM (SELECT k, nextval('s'), sum(sum(id)) OVER (ORDER BY k) FROM t GROUP BY k) q WHERE k = 1;
SELECT currval('s');

-- One on the keys of every partition comes first, also beside one that waits.
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t) parted WHERE k = 1 LIMIT 2;
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t) parted WHERE k = 1 AND id = 10;
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t) parted WHERE id = 10 AND k = (SELECT 1) AND k < 2;
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t) parted WHERE k = 1 AND id = (SELECT 10);
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t) parted WHERE k = ANY (ARRAY[1, 5]) AND id = 10;
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t) parted WHERE k = 1 AND id = 4 OR k = 2 AND id = 8;
SELECT * FROM (SELECT id, k, nextval('s') AS n, rank() OVER (PARTITION BY k ORDER BY id) AS r FROM t ORDER BY id DESC) sorted WHERE k = 1 AND id = 10;
SELECT * FROM (SELECT id, m, g, nextval('s'), rank() OVER (PARTITION BY m, g ORDER BY id) FROM t) q WHERE m = 2 AND g = 'g0' AND id = 10;
SELECT currval('s');
