-- A LIMIT ends an endless recursion through a numbering, an offset or a volatile filter, and whatever its count reads.
CREATE TABLE t AS SELECT k FROM generate_series(5, 7) k;
CREATE VIEW naturals AS WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION ALL SELECT n + 1 FROM r) SELECT n FROM r;
CREATE VIEW tens AS WITH RECURSIVE r (n) AS (SELECT 10 UNION SELECT n + 10 FROM r) SELECT n FROM r;

SELECT n FROM naturals LIMIT CASE WHEN EXISTS (TABLE t) THEN 2 ELSE 3 END;
SELECT n FROM naturals LIMIT CASE WHEN 9 IN (TABLE t) THEN 2 ELSE (SELECT min(k) FROM t) END OFFSET (6 IN (TABLE t))::int;
SELECT n FROM (SELECT n FROM naturals OFFSET 2) q LIMIT (SELECT 2);
SELECT k, ARRAY(SELECT n FROM (SELECT n FROM naturals OFFSET 3) q LIMIT k - 5) FROM t ORDER BY k;
SELECT k, (SELECT n FROM (SELECT n FROM naturals OFFSET 6) q WHERE n > k LIMIT 1) FROM t ORDER BY k;
SELECT k, (SELECT n FROM (SELECT n FROM naturals WHERE n % 2 = 0 OFFSET 2) q WHERE n = 2 * k LIMIT 1) FROM t ORDER BY k;
SELECT k, (SELECT n FROM (SELECT n FROM tens OFFSET 1) q WHERE 100 / (n - 10) < k LIMIT 1) FROM t ORDER BY k;

SELECT n, i FROM (SELECT n, row_number() OVER () AS i FROM tens) q WHERE i % 7 = 0 LIMIT 2;
SELECT n, i FROM (SELECT n, row_number() OVER () AS i FROM naturals WHERE n % 3 = 0) q WHERE i > 4 LIMIT 2 OFFSET 1;
SELECT k, (SELECT n FROM (SELECT n, row_number() OVER () AS i FROM tens) q WHERE i = k LIMIT 1) FROM t ORDER BY k;
SELECT k, (
    WITH RECURSIVE days (day) AS (SELECT date '2024-01-01' + k UNION ALL SELECT day + 1 FROM days)
    SELECT day FROM (SELECT day, row_number() OVER () AS i FROM days WHERE extract(isodow FROM day) < 6) q WHERE i = 10 LIMIT 1
) FROM t ORDER BY k;
SELECT n, i, j FROM (SELECT *, row_number() OVER () AS j FROM (SELECT n, row_number() OVER () AS i FROM tens) p WHERE i % 2 = 0) q WHERE j = 3 LIMIT 1;

SELECT k, (WITH RECURSIVE r (n) AS (SELECT k UNION ALL SELECT n + 1 FROM r) SELECT n FROM r WHERE n % 4 = 0 AND random() < 2 LIMIT 1) FROM t ORDER BY k;
SELECT k, (SELECT n FROM naturals WHERE n > k AND random() < 2 LIMIT 1) FROM t ORDER BY k;
-- Whatever is drawn, the limit gets all of its rows.
SELECT k, cardinality(ARRAY(SELECT n FROM naturals WHERE n > k AND random() < 0.5 LIMIT 4)) FROM t ORDER BY k;
SELECT count(*), bool_and(v < 0.5) FROM (SELECT v FROM (SELECT n, random() AS v FROM naturals) p WHERE v < 0.5 LIMIT (SELECT 5)) q;

WITH r AS (TABLE naturals) SELECT a.n, b.n FROM r a, LATERAL (SELECT n FROM r WHERE n > a.n + 5 LIMIT 2) b LIMIT 3;
SELECT a.n, b.k FROM naturals a, LATERAL (SELECT k FROM t WHERE k < a.n ORDER BY k DESC LIMIT 1) b LIMIT 3;
SELECT a.n, b.k FROM naturals a, LATERAL (SELECT k FROM t WHERE k < a.n ORDER BY k DESC LIMIT 1) b WHERE b.k > 5 OR a.n < 4 LIMIT 3;
SELECT a.n, b.k FROM naturals a LEFT JOIN LATERAL (SELECT k FROM t WHERE k < a.n ORDER BY k DESC LIMIT 1) b ON true WHERE b.k > 5 OR a.n = 2 LIMIT 3;
WITH RECURSIVE r (n) AS (SELECT min(k) FROM t UNION ALL SELECT n + 1 FROM r)
SELECT k, (SELECT n FROM r WHERE n > k + 1 LIMIT 1), (SELECT n FROM r LIMIT 1) FROM t ORDER BY k;

-- These would end, but only after millions of rounds.
WITH RECURSIVE r (n) AS (SELECT 5::bigint UNION ALL SELECT n + 1 FROM r WHERE n < 1e15)
SELECT (SELECT n FROM r WHERE n NOT IN (SELECT k FROM t) LIMIT 1), (SELECT n FROM r LIMIT 1);
WITH RECURSIVE days (day) AS (SELECT date '2024-01-01' UNION ALL SELECT day + 1 FROM days WHERE day < '9999-12-31')
SELECT k, (SELECT day FROM days WHERE extract(day FROM day) = k LIMIT 1) FROM t ORDER BY k;

-- A UNION whose rows repeat still ends by itself.
WITH RECURSIVE r (n) AS (SELECT NULL::int UNION SELECT n + 1 FROM r)
SELECT n, i FROM (SELECT n, row_number() OVER () AS i FROM r) q WHERE i > 0 LIMIT 3;
WITH RECURSIVE r (day) AS (SELECT timestamp '2024-01-01' UNION SELECT day + interval '0' FROM r)
SELECT day, i FROM (SELECT day, row_number() OVER () AS i FROM r) q WHERE i > 0 LIMIT 3;

-- Working days.
CREATE TABLE holidays AS SELECT date '2024-01-08' + 2 * k AS day FROM generate_series(0, 3) k;
CREATE VIEW days AS WITH RECURSIVE r (day) AS (SELECT date '2024-01-01' UNION ALL SELECT day + 1 FROM r) SELECT day FROM r;
CREATE FUNCTION is_weekday(day date) RETURNS bool LANGUAGE plpgsql AS $$ BEGIN RETURN extract(isodow FROM day) < 6; END $$;
SELECT day FROM days WHERE is_weekday(day) LIMIT (SELECT max(k) FROM t);
SELECT day, row_number() OVER () FROM days WHERE is_weekday(day) LIMIT 2 OFFSET 4;
SELECT day FROM (SELECT day, row_number() OVER () AS i FROM days WHERE is_weekday(day) AND day NOT IN (TABLE holidays)) q WHERE i = 10 LIMIT 1;
SELECT k, (
    SELECT day FROM (SELECT day, row_number() OVER () AS i FROM days WHERE NOT EXISTS (SELECT FROM holidays h WHERE h.day = days.day)) q
    WHERE i = k + 3 LIMIT 1
) FROM t ORDER BY k;
SELECT day FROM days WHERE (SELECT h.day FROM holidays h WHERE h.day < days.day ORDER BY 1 DESC LIMIT 1) = '2024-01-10' LIMIT 2;
SELECT n FROM naturals WHERE n > 2 AND (SELECT k / (n - 2) FROM t ORDER BY k LIMIT 1) < 2 LIMIT 2;

-- A bound on the row's number is a limit too.
SELECT day, i FROM (SELECT day, row_number() OVER () AS i FROM days) q WHERE i <= 3 ORDER BY i;
SELECT day, i FROM (SELECT day, row_number() OVER () AS i FROM days) q WHERE i <= 3 LIMIT 10;
SELECT day FROM (SELECT day, row_number() OVER () AS i FROM days WHERE day NOT IN (TABLE holidays)) q WHERE i = 10;
SELECT sum(n), count(*) FROM (SELECT n, row_number() OVER () AS i FROM tens) q WHERE i BETWEEN 3 AND 5 AND n <> 40;

-- The tally and the limit have one count.
SELECT n FROM naturals LIMIT (SELECT k FROM t ORDER BY k LIMIT 1);
WITH c AS (SELECT min(k) AS k FROM t) SELECT n FROM naturals LIMIT (TABLE c) OFFSET (TABLE c);
SELECT count(*) BETWEEN 1 AND 4 FROM (SELECT n FROM naturals LIMIT (SELECT 1 + (random() * 3)::int)) q;
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r WHERE n < 20) SELECT n FROM r LIMIT (SELECT count(*) / 5 FROM r);

-- The constant that a counter gains may be written first.
WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION SELECT 1 + n FROM r) SELECT n FROM (SELECT n, row_number() OVER () AS i FROM r) q WHERE i <= 3;
WITH RECURSIVE r (day) AS (SELECT date '2020-01-01' UNION SELECT 7 + day FROM r) SELECT day FROM r WHERE EXISTS (SELECT FROM t WHERE k > extract(day FROM day) - 100) LIMIT 3;
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT 5 - n FROM r) SELECT n FROM (SELECT n, row_number() OVER () AS i FROM r) q WHERE i <= 3;
