-- A limit or a cursor gets the first rows of an endless recursion, though its plan would wait for all of them.
CREATE TABLE t AS SELECT k FROM generate_series(5, 7) k;
CREATE TABLE large AS SELECT k, 2 * k AS v FROM generate_series(3, 3000) k;
CREATE VIEW naturals AS WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION ALL SELECT n + 1 FROM r) SELECT n FROM r;

SELECT n, lead(n, 40) OVER (), lag(n, 2, 0::bigint) OVER (), first_value(n) OVER () FROM naturals OFFSET 70 LIMIT 3;
SELECT n, avg(n) OVER (ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING) FROM naturals LIMIT 3;
-- The window's input never gives a fifth row, or fails for it.
SELECT lead(n) OVER () FROM naturals WHERE n < 5 LIMIT 3;
SELECT lead(n) OVER () FROM naturals WHERE 10 / (5 - n) > 0 LIMIT 3;
SELECT lead(12 / (5 - n)) OVER () FROM naturals LIMIT 3;
SELECT sum(m), count(*) FROM (SELECT lead(n) OVER () AS m FROM naturals LIMIT 100) q;
SELECT k, k < ANY (TABLE naturals), k > ALL (TABLE naturals) FROM t ORDER BY k DESC;
-- PostgreSQL would hash the endless side.
-- expect: true
SELECT sum(m) = 14 AND sum(v) = 14
FROM (SELECT m, v FROM (SELECT n, lead(n) OVER () AS m FROM naturals) q LEFT JOIN large ON k = n LIMIT 4) first;
SELECT m, m IN (SELECT nullif(k, 6) FROM t), (SELECT max(k) FROM t WHERE k < m) FROM (SELECT lead(n) OVER () AS m FROM naturals) q LIMIT 7;
SELECT m, generate_series(1, m) FROM (SELECT lead(n) OVER () AS m FROM naturals) q LIMIT 5;
SELECT m, (SELECT k FROM t WHERE k > m) FROM (SELECT lead(n) OVER () AS m FROM naturals) q LIMIT 1;
SELECT 1 / (3 - lead(n) OVER ()) FROM naturals LIMIT 2;
WITH RECURSIVE r (n) AS (VALUES (1.0), (1.00), (2) UNION SELECT n + 1 FROM r) SELECT lead(n) OVER () FROM r LIMIT 4;

CREATE TABLE kept (id serial, m bigint);
WITH q AS (SELECT lead(n) OVER () FROM naturals) INSERT INTO kept (m) SELECT * FROM q LIMIT 3;
SELECT m FROM kept ORDER BY m;

BEGIN;
DECLARE totals CURSOR FOR SELECT n, sum(n) OVER (ROWS UNBOUNDED PRECEDING), 1000 / (200 - n) FROM naturals;
FETCH 2 totals;
MOVE 195 totals;
FETCH 2 totals;
FETCH 1 totals;
ROLLBACK;
