-- Subqueries in every position, over NULLs, empty groups and empty tables.
CREATE TABLE a (id integer NOT NULL, k integer, v numeric(6,2), s text) DISTRIBUTED BY (id);
CREATE TABLE b (id bigint NOT NULL, k smallint, w integer, s varchar(5)) DISTRIBUTED BY (k);
CREATE TABLE r (k integer, name text) DISTRIBUTED REPLICATED;
CREATE TABLE nothing (k integer, w integer) DISTRIBUTED RANDOMLY;
INSERT INTO a VALUES (1, 1, 1.50, 'x'), (2, 1, 2.25, 'y'), (3, 2, NULL, 'x'), (4, NULL, 4.00, NULL), (5, 3, 0.10, 'z'), (6, 7, 6.00, 'y');
INSERT INTO b VALUES (1, 1, 10, 'x'), (2, 1, NULL, 'y'), (3, 2, 2, NULL), (4, 2, 3, 'x'), (5, NULL, 4, 'z'), (6, 3, 5, 'z'), (7, 9, 1, 'q');
INSERT INTO r VALUES (1, 'one'), (2, 'two'), (3, 'three'), (NULL, 'none');

-- The third truth value.
SELECT id, k IN (SELECT k FROM b), k NOT IN (SELECT k FROM b WHERE k IS NOT NULL), k IN (SELECT k FROM nothing) FROM a;
SELECT id FROM a WHERE k NOT IN (SELECT k FROM b);
SELECT id FROM a WHERE k NOT IN (SELECT k FROM b WHERE k < 3);
SELECT id FROM a WHERE k NOT IN (SELECT k FROM nothing);
SELECT id FROM a WHERE id NOT IN (SELECT w FROM b WHERE b.k = a.k);
SELECT id, id IN (SELECT w FROM b WHERE b.k = a.k), id IN (SELECT w + a.k FROM b WHERE b.k <= a.k) FROM a;
SELECT id, (k, s) IN (SELECT k, s FROM b), (k, s) NOT IN (SELECT k, s FROM b WHERE w > 2) FROM a;
SELECT id FROM a WHERE (k, s) NOT IN (SELECT k, s FROM b WHERE k = 1);
SELECT id, k < ANY (SELECT w FROM b), k >= ALL (SELECT k FROM b WHERE k < 3), k <> ANY (SELECT k FROM b WHERE b.s = a.s), k = ALL (SELECT k FROM b WHERE b.s = a.s) FROM a;
SELECT id, (k, id) < ANY (SELECT k, w FROM b), s LIKE ANY (SELECT s FROM b WHERE k = 2), s NOT LIKE ALL (SELECT s FROM b WHERE k = 1) FROM a;
SELECT id FROM a WHERE k IN (SELECT k FROM b) OR NOT (id IN (SELECT w FROM b WHERE w > 4));
SELECT id FROM a WHERE (k IN (SELECT k FROM b)) IS NULL;
SELECT * FROM (SELECT 8 IN (SELECT k FROM b) AS m) t WHERE m OR true;
-- Empty groups.
SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k), (SELECT coalesce(sum(w), -1) FROM b WHERE b.k = a.k) FROM a;
SELECT id FROM a WHERE 0 = (SELECT count(w) FROM b WHERE b.k = a.k);
SELECT id, (SELECT count(*) + a.id FROM b WHERE b.k < a.k), (SELECT count(*) FROM b WHERE b.k = a.k HAVING count(*) < 2) FROM a;
SELECT id, (SELECT count(*) FROM b WHERE b.k = a.k GROUP BY b.k), (SELECT sum(w * a.id) FROM b WHERE b.k IS NOT DISTINCT FROM a.k) FROM a;
SELECT id, EXISTS (SELECT count(*) FROM b WHERE b.k = a.k), EXISTS (SELECT 1 FROM b WHERE b.k = a.k HAVING count(*) = 0) FROM a;
SELECT id, 0 IN (SELECT count(*) FROM b WHERE b.k = a.k) FROM a;
SELECT id, t.* FROM a, LATERAL (SELECT k, count(*) FROM b WHERE b.k = a.k GROUP BY ROLLUP (k)) t;
-- One row at most.
SELECT id, (SELECT name FROM r WHERE r.k = a.k), (SELECT coalesce(a.s, name) FROM r WHERE r.k = a.k) FROM a;
SELECT id, (SELECT w FROM b WHERE b.k = a.k) FROM a;
SELECT id, (SELECT w FROM b WHERE b.k = a.k) FROM a WHERE k > 2;
SELECT id, CASE WHEN k > 2 THEN (SELECT w FROM b WHERE b.k = a.k) ELSE 0 END FROM a;
SELECT (SELECT k FROM nothing), (SELECT (SELECT max(k) FROM a)), (SELECT w FROM b) FROM nothing;
SELECT id, (SELECT a.k), (SELECT a.k WHERE a.id > 2), (VALUES (a.id)) FROM a;
SELECT id FROM a WHERE (k, s) = (SELECT k, s FROM b WHERE id = 1);
SELECT id, coalesce(CASE WHEN k < 3 THEN 0 END, (SELECT w FROM b WHERE b.k = a.k), (SELECT 5)) FROM a;
SELECT id, CASE WHEN k = 1 THEN 0 ELSE (SELECT 6 / (a.k - 1)) END, CASE WHEN k > 1 THEN (SELECT max(w / (a.k - 1)) FROM b) END FROM a;
-- Limits, windows, set operations and recursion.
SELECT id, (SELECT w FROM b WHERE b.k = a.k ORDER BY w DESC NULLS LAST LIMIT 1), (SELECT id FROM b WHERE b.id > a.id ORDER BY id LIMIT 1 OFFSET 1) FROM a;
SELECT a.id, t.* FROM a LEFT JOIN LATERAL (SELECT id, w FROM b WHERE b.k <= a.k ORDER BY abs(b.id - a.id), id LIMIT 2) t ON t.w > 2;
SELECT a.id, t.* FROM a, LATERAL (SELECT id, rank() OVER (ORDER BY w) FROM b WHERE b.k = a.k) t;
SELECT a.id, t.* FROM a, LATERAL (SELECT id FROM b ORDER BY id LIMIT a.k) t;
SELECT a.id, t.* FROM a, LATERAL (SELECT w FROM b WHERE b.k = a.k UNION SELECT a.id EXCEPT SELECT k FROM r) t;
SELECT a.id, t.* FROM a, LATERAL (VALUES (a.k, 'k'), (a.id, a.s)) t;
SELECT a.id, t.* FROM a, LATERAL (SELECT DISTINCT s FROM b WHERE b.k <> a.k) t WHERE a.id < 4;
SELECT a.id, t.* FROM a, LATERAL (SELECT * FROM (SELECT k FROM b WHERE w > a.id) x FULL JOIN (SELECT k FROM r WHERE k <> a.k) y USING (k)) t;
SELECT id, g FROM a, generate_series(1, a.k) g;
SELECT id, g FROM a LEFT JOIN generate_series(2, a.k) g ON true;
SELECT id, (WITH RECURSIVE t(n) AS (SELECT a.id UNION ALL SELECT n + 1 FROM t WHERE n < a.k) SELECT sum(n) FROM t) FROM a;
SELECT id, (WITH t AS (SELECT w FROM b WHERE b.k = a.k) SELECT count(*) FROM t x, t y) FROM a;
WITH t AS (SELECT k, id FROM a ORDER BY id LIMIT 4) SELECT id, (SELECT count(*) FROM t u WHERE u.id < t.id) FROM t ORDER BY id;
-- Several levels.
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.k = a.k AND NOT EXISTS (SELECT 1 FROM r WHERE r.k = b.w AND r.k <> a.id));
SELECT id, (SELECT max((SELECT count(*) FROM r WHERE r.k < a.id AND r.k <= b.k)) FROM b WHERE b.s = a.s) FROM a;
SELECT id, (SELECT count(*) FROM b WHERE a.k NOT IN (SELECT k FROM r WHERE r.k > b.k OR r.k IS NULL AND a.id > 3)) FROM a;
-- Beside grouping, windows and joins.
SELECT k, (SELECT name FROM r WHERE r.k = a.k), sum((SELECT count(*) FROM b WHERE b.id < a.id)) FROM a GROUP BY k;
SELECT k, (SELECT count(*) FROM b WHERE b.k = a.k) FROM a GROUP BY ROLLUP (k);
SELECT k FROM a GROUP BY k HAVING EXISTS (SELECT 1 FROM b WHERE b.w = sum(a.id));
SELECT (SELECT sum(a.id)) FROM a;
SELECT (SELECT max(w) FROM b WHERE b.k = a.k) AS m, count(*) FROM a GROUP BY m;
SELECT k, (SELECT count(*) FROM b WHERE b.id = a.id) FROM a GROUP BY k;
SELECT id, sum((SELECT count(*) FROM b WHERE b.k = a.k)) OVER (ORDER BY id), row_number() OVER (ORDER BY id) IN (SELECT w FROM b) FROM a;
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k AND b.w IN (SELECT k FROM r) AND EXISTS (SELECT 1 FROM r WHERE r.k = a.id + 0);
SELECT a.id, b.id FROM a LEFT JOIN b ON a.k = b.k AND b.id = (SELECT min(c.id) FROM b c WHERE c.k = a.k AND c.id <= b.id);
SELECT a.id, b.id FROM a FULL JOIN b ON a.k = b.k AND b.w > (SELECT min(k) FROM r);
SELECT id FROM a ORDER BY (SELECT count(*) FROM b WHERE b.k = a.k), id LIMIT (SELECT count(*) FROM r);
VALUES (1, (SELECT max(k) FROM a)), (2, 3);
UPDATE a SET (v, s) = (SELECT sum(w), max(s) FROM b WHERE b.k <= a.k) WHERE id NOT IN (SELECT w FROM b WHERE w > 4);
DELETE FROM a WHERE id > (SELECT avg(id) FROM a c WHERE c.k <= a.k) + 2 RETURNING id, (SELECT count(*) FROM b WHERE b.id < a.id);
SELECT * FROM a;

-- An equality between a constant and subqueries, which sqlsmith found: one side names no relation.
CREATE TABLE lone (n int);
INSERT INTO lone VALUES (1), (2);
SELECT n FROM lone WHERE 1 = CASE WHEN n > 0 THEN (SELECT min(n) FROM lone) ELSE (SELECT max(n) FROM lone) END;
