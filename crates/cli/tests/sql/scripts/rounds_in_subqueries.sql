-- A step may read its round more than once through a WITH. In a correlated recursion, each outer row has its own rounds.
CREATE TABLE start (n int) DISTRIBUTED BY (n);
INSERT INTO start VALUES (1), (2), (3), (3), (NULL);
SELECT * FROM start, LATERAL (WITH RECURSIVE r(x, seen) AS (SELECT coalesce(n, 2), true UNION ALL
  (WITH p AS (TABLE r) SELECT x - 1, NOT EXISTS (SELECT FROM p q WHERE q.x > p.x) FROM p WHERE x > 0)) TABLE r) t;
SELECT * FROM start, LATERAL (WITH RECURSIVE r(x, seen) AS (SELECT coalesce(n, 2), true UNION ALL
  (WITH p AS (TABLE r) SELECT x - 1, (SELECT EXISTS (SELECT FROM p q WHERE q.x < p.x)) FROM p WHERE x > 0)) TABLE r) t;
SELECT * FROM start, LATERAL (WITH RECURSIVE r(x, seen) AS (SELECT coalesce(n, 2), true UNION ALL
  (WITH p AS (TABLE r) SELECT x - 1, x + 1 IN (SELECT q.x FROM p q) FROM p WHERE x > 0)) TABLE r) t;
SELECT * FROM start, LATERAL (WITH RECURSIVE r(x, seen) AS (SELECT coalesce(n, 2), 0 UNION ALL
  (WITH p AS (TABLE r) SELECT x - 1, (SELECT q.x FROM p q) FROM p WHERE x > 0)) TABLE r) t;
SELECT * FROM start, LATERAL (WITH RECURSIVE r(x, seen) AS (SELECT coalesce(n, 2), 0 UNION ALL
  (WITH p AS (TABLE r) SELECT x - 1, (SELECT max(q.x) FROM p q WHERE q.x >= p.x) FROM p WHERE x > 0)) TABLE r) t;
SELECT * FROM start, LATERAL (WITH RECURSIVE r(x, seen) AS (SELECT coalesce(n, 2), 0 UNION ALL
  (WITH p AS (TABLE r) SELECT x - 1, (SELECT (SELECT max(q.x) FROM p q) + p.x) FROM p WHERE x > 0)) TABLE r) t;
SELECT * FROM start, LATERAL (WITH RECURSIVE r(x, seen) AS (SELECT coalesce(n, 2), 0::bigint UNION ALL
  (WITH p AS (TABLE r) SELECT x - 1, (SELECT count(*) FROM p q WHERE q.x <= p.x AND q.x < n) FROM p WHERE x > 0)) TABLE r) t;
SELECT * FROM start, LATERAL (WITH RECURSIVE r(x, seen) AS (SELECT coalesce(n, 2), 0 UNION ALL
  (WITH p AS (TABLE r) SELECT x - 1, lowest FROM p, LATERAL (SELECT q.x FROM p q WHERE q.x <= p.x ORDER BY 1 LIMIT 1) l(lowest) WHERE x > 0)) TABLE r) t;

-- A LATERAL item may be the round's only reader.
SELECT * FROM start s, LATERAL (WITH RECURSIVE r(x) AS (SELECT s.n UNION ALL
  SELECT y FROM start t, LATERAL (SELECT x - 1 AS y FROM r WHERE x = t.n OFFSET 0) l) TABLE r) t;
