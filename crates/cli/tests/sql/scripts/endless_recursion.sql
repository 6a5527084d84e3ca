-- A recursion without an end stops when the limits that read it have their rows.
CREATE TABLE t AS SELECT k::bigint, k % 3 AS m FROM generate_series(1, 20) k;
CREATE VIEW naturals AS WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT n FROM r;
CREATE FUNCTION next_week(start bigint) RETURNS bigint LANGUAGE sql IMMUTABLE
AS 'WITH RECURSIVE r (n) AS (SELECT start UNION ALL SELECT n + 1 FROM r) SELECT n FROM r WHERE n % 7 = 0 LIMIT 1';
CREATE FUNCTION counting_from(start bigint) RETURNS SETOF bigint LANGUAGE sql IMMUTABLE
AS 'WITH RECURSIVE r (n) AS (SELECT start UNION ALL SELECT n + 1 FROM r) SELECT n FROM r';

-- Several readers.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r)
SELECT * FROM (SELECT * FROM r LIMIT 2) a, (SELECT * FROM r LIMIT 3 OFFSET 4) b;
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT n + 1 FROM r)
SELECT (SELECT n FROM r WHERE n % 7 = 0 LIMIT 1), ARRAY(SELECT n * n FROM r WHERE n % 5 = 0 LIMIT 4), EXISTS (SELECT FROM r WHERE n = 30);
WITH RECURSIVE r (a, b) AS (SELECT 0, 1 UNION ALL SELECT b, a + b FROM r), even AS (SELECT a FROM r WHERE a % 2 = 0)
SELECT (SELECT a FROM even LIMIT 1 OFFSET 3), (SELECT a FROM even WHERE a > 1000 LIMIT 1), (SELECT b FROM r LIMIT 1 OFFSET 44);
WITH RECURSIVE r (n) AS MATERIALIZED (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT * FROM r LIMIT 3;
WITH RECURSIVE r (n, x) AS (SELECT 1, random() UNION ALL SELECT n + 1, random() FROM r)
SELECT count(*) FROM (SELECT * FROM r LIMIT 5) a JOIN (SELECT * FROM r LIMIT 9) b USING (n, x);
-- They agree on which of a round's rows come first.
WITH RECURSIVE r (n) AS (SELECT k FROM t UNION ALL SELECT n + 20 FROM r) (SELECT * FROM r LIMIT 25) EXCEPT (SELECT * FROM r LIMIT 26);
WITH RECURSIVE r (n) AS ((SELECT k FROM t ORDER BY k DESC) UNION ALL SELECT n + 20 FROM r)
SELECT ARRAY(SELECT * FROM r LIMIT 25), ARRAY(SELECT * FROM r OFFSET 50 LIMIT 3);
-- One that does end is whole if any reader has no limit, and may leave a limit short.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 9) SELECT (SELECT n FROM r LIMIT 1), (SELECT sum(n) FROM r);
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT (n + 1) % 5 FROM r) SELECT ARRAY(SELECT n FROM r LIMIT 2), ARRAY(SELECT n FROM r LIMIT 99);
WITH RECURSIVE r (n) AS (SELECT NULL::int UNION SELECT coalesce(n, 0) % 2 + 1 FROM r) SELECT ARRAY(SELECT n FROM r LIMIT 2), ARRAY(SELECT n FROM r LIMIT 99);
WITH RECURSIVE r (n) AS (SELECT k FROM t WHERE k < 0 UNION ALL SELECT n + 1 FROM r) SELECT (SELECT n FROM r LIMIT 1), (SELECT n FROM r LIMIT 1 OFFSET 1);

-- One for each outer row.
SELECT k, next_week(k) FROM t;
SELECT k, ARRAY(WITH RECURSIVE r (n) AS (SELECT k UNION ALL SELECT n + m + 1 FROM r) SELECT n FROM r WHERE n % 5 = 0 LIMIT 3 OFFSET 1) FROM t;
SELECT k, n FROM t, LATERAL (SELECT * FROM counting_from(k) n LIMIT 2) first_rows;
SELECT k, ARRAY(SELECT * FROM counting_from(k) LIMIT m OFFSET k) FROM t;
SELECT k FROM t WHERE EXISTS (WITH RECURSIVE r (n) AS (SELECT k UNION ALL SELECT CASE n % 2 WHEN 0 THEN n / 2 ELSE 3 * n + 1 END FROM r) SELECT FROM r WHERE n = 1);
SELECT k, (WITH RECURSIVE r (n) AS (SELECT k UNION ALL SELECT n + 1 FROM r WHERE n < 15) SELECT n FROM r WHERE n % 4 = 0 LIMIT 1 OFFSET 1) FROM t;
SELECT k, (WITH RECURSIVE r (n) AS (SELECT k UNION SELECT n + 1 FROM r) SELECT (SELECT n FROM r LIMIT 1 OFFSET 2) * (SELECT n FROM r WHERE n > 9 LIMIT 1)) FROM t;
SELECT k, (WITH RECURSIVE r (n) AS (SELECT k UNION ALL SELECT n + 1 FROM r) SELECT n FROM r WHERE NOT EXISTS (SELECT FROM t u WHERE u.k = n AND u.m > 0) LIMIT 1) FROM t;
SELECT k, (WITH RECURSIVE r (n) AS (SELECT k UNION ALL SELECT n + 1 FROM r) SELECT n FROM r WHERE n NOT IN (SELECT k FROM t WHERE m > 0) LIMIT 1) FROM t;
SELECT k, CASE WHEN m > 0 THEN (WITH RECURSIVE r (n) AS (SELECT k UNION ALL SELECT n + m FROM r) SELECT n FROM r WHERE n > 30 LIMIT 1) END FROM t;
SELECT k, (WITH RECURSIVE r (n) AS (SELECT k UNION ALL SELECT n + m FROM r) SELECT n FROM r WHERE n > 30 LIMIT 1) FROM t WHERE m > 0;
SELECT k, (WITH RECURSIVE r (n) AS (SELECT nullif(m, 0) UNION ALL SELECT coalesce(n, 7) * 2 FROM r) SELECT n FROM r WHERE n > 30 LIMIT 1) FROM t;
-- Only the reader uses the outer row.
SELECT k, (SELECT n FROM naturals WHERE n * n > k LIMIT 1) FROM t;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r)
SELECT k, (SELECT n FROM r WHERE n * n > k LIMIT 1), (SELECT n FROM r LIMIT 1 OFFSET 5) FROM t;

-- Joins, subqueries and windows between the recursion and its limit.
SELECT n FROM naturals WHERE NOT EXISTS (SELECT FROM generate_series(2, n - 1) d WHERE n % d = 0) LIMIT 8;
SELECT n, (SELECT count(*) FROM t WHERE k < n) FROM naturals LIMIT 4;
SELECT n, d FROM naturals, LATERAL (SELECT count(*) AS d FROM t WHERE n % k = 0) divisors WHERE d > 2 LIMIT 4;
SELECT n, row_number() OVER (), lag(n) OVER (), sum(n) OVER (ROWS UNBOUNDED PRECEDING) FROM naturals WHERE n % 2 = 0 LIMIT 4;
SELECT n FROM naturals LIMIT (SELECT count(*) FROM t);

-- After a sorted input of UNION ALL.
SELECT * FROM ((SELECT k FROM t ORDER BY k DESC) UNION ALL SELECT n FROM naturals) parts WHERE k > (SELECT avg(k) FROM t) LIMIT 13;
SELECT * FROM ((SELECT k FROM t ORDER BY k DESC) UNION ALL SELECT n FROM naturals) parts WHERE k IN (SELECT k FROM t WHERE m = 0) LIMIT 8;
SELECT * FROM ((SELECT k FROM t ORDER BY k DESC) UNION ALL SELECT n FROM naturals) parts WHERE k < 5 LIMIT 7;
SELECT * FROM ((SELECT k FROM t ORDER BY k DESC LIMIT 3) UNION ALL SELECT n FROM naturals) parts WHERE k > (SELECT min(k) FROM t) LIMIT 7;
SELECT * FROM ((SELECT k FROM t ORDER BY k DESC LIMIT 3) UNION ALL SELECT n FROM naturals WHERE random() < 2) parts LIMIT 7;
SELECT * FROM (SELECT n FROM naturals UNION ALL (SELECT k FROM t ORDER BY k)) parts WHERE n > (SELECT k FROM t ORDER BY k LIMIT 1) LIMIT 7;
SELECT * FROM ((SELECT k FROM t ORDER BY k DESC) UNION ALL SELECT n FROM naturals) parts WHERE k > (SELECT max(k * 0.5) FROM t) LIMIT 13;

-- A reader may use the recursion again, a function of the coordinator, or a LATERAL item's left side.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r) SELECT * FROM r WHERE n > (SELECT n FROM r LIMIT 1 OFFSET 3) LIMIT 2;
WITH RECURSIVE r (n) AS (SELECT min(k) FROM t UNION ALL SELECT n + 1 FROM r) (SELECT * FROM r LIMIT 2) UNION ALL SELECT * FROM r LIMIT 5;
CREATE FUNCTION is_odd(n bigint) RETURNS bool LANGUAGE plpgsql IMMUTABLE AS 'BEGIN RETURN n % 2 = 1; END';
CREATE TABLE copies AS SELECT * FROM t DISTRIBUTED REPLICATED;
SELECT k, (SELECT n FROM counting_from(k) n WHERE is_odd(n) LIMIT 1) FROM copies;
WITH RECURSIVE r (n) AS (SELECT k FROM t UNION ALL SELECT n + c.k + u.m FROM r JOIN copies c ON c.k = n JOIN t u ON u.k = n WHERE is_odd(n))
SELECT count(*), sum(n) FROM r JOIN t ON k = n;
SELECT n FROM t, counting_from(k) n WHERE k = 3 LIMIT 3;

-- A recursion that is computed whole still gives each outer row its first rows.
SELECT k, (WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 300) SELECT n FROM r WHERE n > k LIMIT 1) FROM t;
SELECT k, (WITH RECURSIVE r (n) AS (SELECT k UNION ALL SELECT n + 1 FROM r WHERE n < 30) SELECT n FROM r WHERE n IN (SELECT k FROM t WHERE m = 0) LIMIT 1) FROM t;

-- Counting a reader's rows does not raise the errors that a CASE or its limit spares it.
WITH RECURSIVE r (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM r WHERE n < 9)
SELECT CASE WHEN (SELECT count(*) FROM t) = 0 THEN (SELECT n FROM r WHERE 10 / n > 0 LIMIT 1) END, (SELECT n FROM r LIMIT 1);

-- An OFFSET of its own, and a join with rows that a limit picks.
WITH RECURSIVE r (n) AS (SELECT min(k) FROM t UNION ALL SELECT n + 1 FROM r) SELECT (SELECT n FROM r LIMIT 1), ARRAY(SELECT * FROM (SELECT n FROM r OFFSET 5) rest LIMIT 2);
SELECT count(*) FROM (SELECT FROM naturals, (SELECT k FROM t ORDER BY k LIMIT 2) two LIMIT 5) first_rows;

-- A UNION that comes back to its first row has an end, and is not cut for a limit that takes another side's order.
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT (n + 1) % 15 FROM r) SELECT k FROM (SELECT k FROM t ORDER BY k DESC) s JOIN r ON n = k LIMIT 3;
-- One that counts has none.
WITH RECURSIVE r (day) AS (SELECT date '2024-01-01' UNION SELECT day + 1 FROM r)
SELECT k, (SELECT day FROM r WHERE extract(day FROM day) > k LIMIT 1) FROM t;

-- Each outer row gets the first rows though another reader takes them all.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 300)
SELECT k, (SELECT count(*) FROM r), (SELECT n FROM r WHERE n > k LIMIT 1) FROM t;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 300), even AS (SELECT n FROM r WHERE n % 2 = 0)
SELECT k, ARRAY(SELECT n FROM even WHERE n > k LIMIT m), (SELECT count(*) FROM even) FROM t;
-- And though a limit of its own stands between.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r), first AS (SELECT n FROM r LIMIT 300)
SELECT k, (SELECT n FROM first WHERE n > k LIMIT 1) FROM t;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r), first AS MATERIALIZED (SELECT n FROM r LIMIT 300 OFFSET 2)
SELECT k, ARRAY(SELECT n FROM first WHERE n > k LIMIT m) FROM t;
-- Or only an offset.
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 300)
SELECT k, (SELECT n FROM (SELECT n FROM r OFFSET 2) rest WHERE n > k LIMIT 1) FROM t;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 300), rest AS MATERIALIZED (SELECT n FROM r OFFSET 2)
SELECT k, ARRAY(SELECT n FROM rest WHERE n > k LIMIT m) FROM t;
