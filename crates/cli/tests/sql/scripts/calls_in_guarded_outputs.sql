-- Each second statement counts the calls that the one before has made, and starts the sequence again.
CREATE SEQUENCE s;
CREATE SEQUENCE z;
CREATE TABLE t (id int, k int);
CREATE TABLE o (id int, k int);
CREATE TABLE i (id int);
INSERT INTO t SELECT id, id % 3 + 1 FROM generate_series(1, 12) id;
INSERT INTO o SELECT id, id % 3 + 1 FROM generate_series(1, 45) id;
INSERT INTO i VALUES (1), (2), (3);

-- An output that waits for ORDER BY still guards its subqueries.
SELECT CASE WHEN id > 100 THEN (SELECT n FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT id FROM t)) ELSE 0 END FROM i ORDER BY id;
SELECT nextval('s'), setval('s', 1, false);
SELECT CASE WHEN id > 100 THEN (SELECT n FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d LIMIT (SELECT id FROM t LIMIT 5)) ELSE 0 END FROM i ORDER BY id;
SELECT nextval('s'), setval('s', 1, false);
SELECT CASE WHEN id > 100 THEN (SELECT n FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d WHERE id = (SELECT id FROM t)) ELSE 0 END FROM i ORDER BY id;
SELECT nextval('s'), setval('s', 1, false);
SELECT CASE WHEN id > 100 THEN (SELECT nextval('s')) ELSE 0 END FROM i ORDER BY id;
SELECT nextval('s'), setval('s', 1, false);
SELECT CASE WHEN id > 100 THEN (SELECT nextval('s')) ELSE 0 END FROM i ORDER BY id LIMIT 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT CASE WHEN id > 100 THEN (SELECT nextval('s')) ELSE 0 END FROM i ORDER BY id LIMIT (SELECT 2);
SELECT nextval('s'), setval('s', 1, false);
SELECT CASE WHEN id > 100 THEN 1 IN (SELECT n FROM (SELECT id, k, nextval('s') AS n FROM t ORDER BY id) d) END FROM i ORDER BY id;
SELECT nextval('s'), setval('s', 1, false);
SELECT CASE WHEN id > 100 THEN 1 IN (SELECT 1 / (id - id) FROM t) AND nextval('s') > 0 END FROM i ORDER BY id;
SELECT nextval('s'), setval('s', 1, false);
SELECT CASE WHEN id > 100 THEN (SELECT id FROM t) ELSE nextval('s') END FROM i ORDER BY id;
SELECT nextval('s'), setval('s', 1, false);
SELECT CASE WHEN id > 100 THEN (SELECT id FROM t) ELSE nextval('s') END FROM i ORDER BY id LIMIT (SELECT 2);
SELECT nextval('s'), setval('s', 1, false);
SELECT CASE WHEN x > 100 THEN (SELECT id FROM t) ELSE nextval('s') END FROM (SELECT id, id / 3.0 AS x FROM i) q ORDER BY id;
SELECT nextval('s'), setval('s', 1, false);
SELECT CASE WHEN id > 100 THEN (SELECT id / 3.0 FROM t) ELSE nextval('s') END FROM i ORDER BY id;
SELECT nextval('s'), setval('s', 1, false);
SELECT CASE WHEN EXISTS (SELECT FROM t WHERE t.id = i.id + 100) THEN (SELECT id FROM t) ELSE nextval('s') END FROM i ORDER BY id;
SELECT nextval('s'), setval('s', 1, false);
SELECT k, CASE WHEN count(*) > 100 THEN (SELECT nextval('s') + 0 * t.k) END FROM t GROUP BY k ORDER BY count(*), k;
SELECT nextval('s'), setval('s', 1, false);

-- A subquery waits for ORDER BY with the output that it is in, and not by itself.
SELECT id, (SELECT nextval('s') + 0 * t.id) FROM (SELECT * FROM t ORDER BY md5(id::text)) t ORDER BY id DESC;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT nextval('s') + 0 * t.id) FROM (SELECT * FROM t ORDER BY md5(id::text)) t ORDER BY id DESC OFFSET 9;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT nextval('s') + 0 * t.id) + 0 * random() FROM (SELECT * FROM t ORDER BY md5(id::text)) t ORDER BY id DESC;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, nextval('s') + (SELECT max(id) FROM o WHERE k = t.k) FROM t ORDER BY id DESC LIMIT 4 OFFSET 2;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, nextval('s') + (SELECT 1 / (t.id - 1)) FROM t ORDER BY id DESC LIMIT 4;
SELECT nextval('s'), setval('s', 1, false);
SELECT k, nextval('s') + (SELECT max(id) FROM o WHERE k = t.k) + sum(id) FROM t GROUP BY k ORDER BY k;
SELECT nextval('s'), setval('s', 1, false);
SELECT (SELECT max(id) FROM o WHERE k = t.k) + nextval('s') FROM t GROUP BY k ORDER BY (SELECT max(id) FROM o WHERE k = t.k);
SELECT nextval('s'), setval('s', 1, false);
SELECT id, (SELECT (SELECT nextval('s') + 0 * q.id) + 0 * random() FROM t ORDER BY id LIMIT 1 OFFSET 2) FROM (SELECT * FROM i ORDER BY id) q;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, nextval('s') + (SELECT count(*) FROM o WHERE k = t.k) + rank() OVER (ORDER BY k), generate_series(1, 2) FROM t ORDER BY id, 3 LIMIT 3;
SELECT nextval('s'), setval('s', 1, false);
SELECT id, nextval('s') = ANY ((SELECT array_agg(id) FROM i WHERE id <> t.k)::int[]) FROM t ORDER BY id LIMIT 4;
SELECT nextval('s'), setval('s', 1, false);

-- The drawn value breaks a check, and does so again when the statement is run with exact subqueries.
CREATE TABLE checked (v bigint CHECK (v <> 2));
INSERT INTO checked SELECT nextval('z') + (SELECT 12 / b.id - 12 / b.id FROM i b WHERE b.id = a.id) FROM i a;
SELECT setval('z', 2);
SELECT count(*) FROM checked;

-- The rows of a series draw in their order, though a subquery is joined in after a computed limit.
SELECT setval('s', 1, false);
SELECT x, nextval('s') + (SELECT count(*) FROM i WHERE id < x) FROM generate_series(1, 9) x LIMIT (SELECT 4);
SELECT nextval('s'), setval('s', 1, false);
SELECT x, CASE WHEN x > 0 THEN nextval('s') + (SELECT count(*) FROM i WHERE id < x) END FROM (VALUES (1), (3), (2), (5), (4)) v (x) LIMIT (SELECT 3) OFFSET (SELECT 1);
SELECT nextval('s'), setval('s', 1, false);
