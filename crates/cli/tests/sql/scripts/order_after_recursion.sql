-- A join keeps the written order of its second side, whatever kind of recursion its first is.
CREATE TABLE t AS SELECT id, nullif(id / 2, 0) AS parent FROM generate_series(1, 100) id;
ANALYZE t;
CREATE VIEW sorted AS SELECT id FROM t ORDER BY id DESC;
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT (n + 1) % 50 FROM r) SELECT id FROM r, sorted WHERE n = 1 LIMIT 3;
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT (n + 1) % 50 FROM r) SELECT string_agg(id::text, ',') FROM r, sorted WHERE n = 49;
WITH RECURSIVE r (n) AS (SELECT 90 UNION SELECT n / 2 FROM r) SELECT id FROM r LEFT JOIN sorted ON id > n WHERE n = 11 LIMIT 3;
WITH RECURSIVE r (n) AS (SELECT 90 UNION SELECT parent FROM r LEFT JOIN t ON id = n) SELECT id FROM r, sorted WHERE n = 5 LIMIT 3;

-- Nothing shows that these end.
WITH RECURSIVE r (n) AS (SELECT 6 UNION SELECT CASE n % 2 WHEN 0 THEN n / 2 ELSE 3 * n + 1 END FROM r)
SELECT id FROM r, sorted WHERE n = 16 LIMIT 3;
WITH RECURSIVE r (n) AS (SELECT 6 UNION SELECT CASE n % 2 WHEN 0 THEN n / 2 ELSE 3 * n + 1 END FROM r)
SELECT string_agg(id::text, ',') FROM r, sorted WHERE n = 16;
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT least(n + 1, 9) FROM r) SELECT id FROM r, sorted WHERE n = 9 LIMIT 2 OFFSET 3;
WITH RECURSIVE r (n) AS (SELECT 4 UNION ALL SELECT generate_series(1, n - 1) FROM r) SELECT id FROM r, sorted WHERE n = 3 LIMIT 3;
WITH RECURSIVE r (s) AS (SELECT text 'abc' UNION SELECT substr(s, 2) FROM r)
SELECT id, i FROM (SELECT id, row_number() OVER () AS i FROM r, sorted WHERE s = 'c') q WHERE i < 3 ORDER BY i;
CREATE VIEW nine AS WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT CASE WHEN n < 9 THEN n + 1 ELSE n END FROM r) TABLE r;
SELECT id FROM nine, sorted WHERE n = 9 AND random() < 2 LIMIT 3;
SELECT id FROM (SELECT n, count(*) OVER () AS rounds FROM nine) q, sorted WHERE n = rounds LIMIT 3;
WITH pairs AS (SELECT id FROM nine, sorted WHERE n = 9) SELECT (SELECT id FROM pairs LIMIT 1), (SELECT count(*) FROM pairs);
WITH RECURSIVE r (n, d) AS (SELECT 0, 8 UNION SELECT n + d, d / 2 FROM r) SELECT id FROM r, sorted WHERE n = 12 AND random() < 2 LIMIT 3;

-- This one ends, but only after a million rounds.
WITH RECURSIVE r (n) AS (SELECT 1::bigint UNION SELECT n * 2 % 1000003 FROM r) SELECT n, id FROM r, sorted LIMIT 3;

-- A join of two sorted sides.
SELECT b.id FROM (SELECT id FROM t ORDER BY parent) a, sorted b WHERE a.id = 7 LIMIT 3;
-- These only seem to rise for ever.
WITH RECURSIVE r (n) AS (SELECT -1 UNION SELECT 2 * n + 1 FROM r) SELECT id FROM r, sorted WHERE random() < 2 LIMIT 3;
WITH RECURSIVE r (n) AS (SELECT NULL::int UNION SELECT abs(n) + 1 FROM r) SELECT id FROM r, sorted WHERE random() < 2 LIMIT 3;
WITH RECURSIVE r (n) AS (SELECT 1 UNION SELECT abs(n - 2) + 1 FROM r) SELECT id FROM r, sorted WHERE n = 2 AND random() < 2 LIMIT 3;

-- An aggregate gets a window's order too where the recursion beside it is computed row by row.
CREATE TABLE spread AS SELECT id, id % 7 AS k FROM t DISTRIBUTED BY (k);
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM r)
SELECT string_agg(n::text, ',') FROM (
    (SELECT * FROM (SELECT sum(n) OVER (ROWS UNBOUNDED PRECEDING) AS n FROM r) totals WHERE n % 2 = 0 LIMIT 3)
    UNION ALL SELECT id * rank() OVER (PARTITION BY k ORDER BY id DESC) FROM spread
) q;
