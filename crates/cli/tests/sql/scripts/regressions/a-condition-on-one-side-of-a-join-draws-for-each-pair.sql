-- A volatile condition that read one FROM item was tested for each row of the join.
-- A `nextval` that follows a statement counts its calls.
CREATE TABLE t AS SELECT id FROM generate_series(1, 5) id DISTRIBUTED BY (id);
CREATE TABLE shares AS SELECT id, 0.5 AS p FROM generate_series(1, 100) id;
CREATE TABLE lines AS SELECT n % 100 + 1 AS id, n FROM generate_series(1, 2000) n DISTRIBUTED BY (n);
CREATE SEQUENCE s;
CREATE FUNCTION twice(a bigint) RETURNS bigint LANGUAGE sql AS 'SELECT a + a';
SELECT setval('s', 1);
SELECT count(*) FROM t, t u WHERE nextval('s') > 3 + 0 * t.id;
SELECT setval('s', 1);
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE nextval('s') + 0 * t.id IN (SELECT id FROM t)) d;
SELECT setval('s', 1);
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE nextval('s') > 2 + 0 * t.id) d;
SELECT nextval('s');
SELECT setval('s', 1);
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE CASE nextval('s') WHEN 2 THEN t.id > 0 WHEN 3 THEN true END) d;
SELECT setval('s', 1);
SELECT count(*) FROM t v, t, LATERAL (SELECT FROM t u WHERE twice(nextval('s') + 0 * t.id) > 6) d;
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE u.id <= t.id AND twice(nextval('s')) > 0 * t.id) d;
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE t.id <> 3 AND nextval('s') > 0 / (t.id - 3)) d;
SELECT nextval('s');
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE t.id <> (SELECT 3) AND twice((random() * 0)::int + 9 / (t.id - 3)) > 0) d;
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE nextval('s') > 0 * t.id LIMIT 100) d;
SELECT count(*) FROM t, LATERAL (SELECT random() FROM t u WHERE nextval('s') > 0 * t.id) d;
SELECT count(*) FROM t, LATERAL (SELECT count(*) FROM t u GROUP BY u.id HAVING nextval('s') > 0 * t.id) d;
SELECT nextval('s'), setval('s', 1);
-- These are tested at most once for each row of the item, where PostgreSQL may test each pair.
SELECT count(*) FROM t, LATERAL (SELECT FROM t u WHERE nextval('s') > 0 * t.id FOR UPDATE) d;
-- expect: true
SELECT currval('s') BETWEEN 2 AND 1 + 5;
SELECT setval('s', 1);
SELECT count(*) FROM (SELECT t.id FROM t, t u LIMIT ALL) q WHERE nextval('s') > 0 * q.id;
-- expect: true
SELECT currval('s') BETWEEN 2 AND 1 + 25;
SELECT setval('s', 1);
ANALYZE shares, lines;
SELECT count(*) FROM (SELECT FROM shares JOIN lines USING (id) WHERE random() < p GROUP BY id HAVING count(*) < 20) q;
SELECT count(*) FROM (SELECT FROM shares h JOIN lines l ON l.id = h.id AND random() < p GROUP BY h.id HAVING count(*) < 20) q;
SELECT count(*) FROM (SELECT FROM shares LEFT JOIN lines USING (id) WHERE random() < p / (SELECT 1) GROUP BY id HAVING count(*) < 20) q;
SELECT count(*) FROM (SELECT FROM lines l LEFT JOIN shares h ON l.id = h.id AND random() < p GROUP BY l.id HAVING count(p) NOT IN (0, 20)) q;
CREATE VIEW joined AS SELECT id, p / 2 AS half FROM shares JOIN lines USING (id);
SELECT setval('s', 1);
SELECT count(*) FROM lines LEFT JOIN (SELECT * FROM shares WHERE id <= 50) h USING (id) WHERE nextval('s') > 11 + 0 * p;
SELECT count(*) FROM lines FULL JOIN (SELECT * FROM shares WHERE id <= 50) h USING (id) WHERE nextval('s') > 0 * p;
SELECT nextval('s'), setval('s', 1);
SELECT count(*) FROM t JOIN (SELECT id, id % 3 AS k FROM t) u ON u.id = t.id AND u.k = t.id WHERE nextval('s') > 0 * u.id;
-- expect: true
SELECT currval('s') BETWEEN 2 AND 1 + 5;
SELECT setval('s', 1);
SELECT count(*) FROM lines LEFT JOIN (SELECT * FROM shares WHERE id <= 50) h USING (id) WHERE nextval('s') > coalesce(p, 0);
-- expect: true
SELECT currval('s') BETWEEN 2 AND 1 + 50 + 50 * 20;
SELECT setval('s', 1);
SELECT count(*) FROM shares h LEFT JOIN lines l ON l.id = h.id AND nextval('s') > p;
-- expect: true
SELECT currval('s') BETWEEN 2 AND 1 + 100;
SELECT setval('s', 1);
SELECT count(*) FROM shares h FULL JOIN lines l ON l.id = h.id AND nextval('s') > p;
-- expect: true
SELECT currval('s') BETWEEN 2 AND 1 + 100;
SELECT setval('s', 1);
SELECT count(*) FROM (SELECT id, 0 AS p FROM shares) h JOIN lines USING (id) WHERE nextval('s') > p;
SELECT count(*) FROM shares JOIN lines USING (id) WHERE nextval('s') > coalesce(0, p);
-- expect: true
SELECT currval('s') BETWEEN 2 AND 1 + 100 + 2000;
SELECT setval('s', 1);
DELETE FROM lines USING shares WHERE lines.id = shares.id AND nextval('s') % 2 = 0 * p;
MERGE INTO t USING shares ON t.id = shares.id WHEN MATCHED AND nextval('s') > p THEN DELETE;
SELECT nextval('s');
