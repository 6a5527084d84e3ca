-- An aggregate took an array's elements in order if they came from a subquery of one row, but not from a stored WITH query of one row.
CREATE TABLE article (id int, name text) DISTRIBUTED BY (id);
INSERT INTO article SELECT i, 'article ' || i FROM generate_series(1, 100000) i;
CREATE TABLE invoice (id int, lines int[]) DISTRIBUTED BY (id);
INSERT INTO invoice SELECT i, array[9, 6, 3, i, 1, 8, 5, 2] FROM generate_series(1, 50) i;
ANALYZE;

WITH latest AS MATERIALIZED (SELECT * FROM invoice ORDER BY id DESC LIMIT 1)
SELECT array_agg((SELECT name FROM article WHERE id = line)) FROM latest, unnest(lines) line;
WITH latest AS (SELECT * FROM invoice ORDER BY id DESC LIMIT 1)
SELECT string_agg((SELECT name FROM article WHERE id = line), ','), (SELECT id FROM latest) FROM latest, unnest(lines) line;
WITH total AS MATERIALIZED (SELECT count(*)::int AS n FROM invoice), doubled AS MATERIALIZED (SELECT n * 2 AS n FROM total)
SELECT array_agg((SELECT name FROM article WHERE id = g)) FROM (SELECT unnest(array[n, 7, 3, 9, 1, 4]) AS g FROM doubled) s;
WITH total AS MATERIALIZED (SELECT count(*)::int AS n FROM invoice)
SELECT array_agg((SELECT name FROM article WHERE id = g + n)) FROM unnest(array[9, 6, 3, 1, 8, 5, 2]) g, total;
-- The fuzzer's statements, of seeds 92040043 and 92050068. Its tables were too small to be shuffled each time.
SELECT array_agg((SELECT name FROM article WHERE id = s.id)) FROM (
  SELECT id * 2 + g AS id FROM (
    SELECT id * 2 + g AS id, k FROM (SELECT * FROM (SELECT id, count(id) OVER (ORDER BY id DESC) AS k FROM invoice) s LIMIT 1) s,
      unnest(ARRAY[1, k - k]) g) s, unnest(ARRAY[1, k - k]) g) s;
SELECT array_agg((SELECT name FROM article WHERE id = s.id * 2 + g)) FROM (
  WITH w AS MATERIALIZED (SELECT * FROM (SELECT id, rank() OVER (ORDER BY id) AS v FROM invoice) s LIMIT 1)
  SELECT id, v + (SELECT count(*) FROM w) AS v FROM w) s, unnest(ARRAY[5, 1, 4, 3, v - v]) g;
-- A first fix sorted this series, and lost the order beside a sorted row.
CREATE SEQUENCE tickets;
WITH total AS MATERIALIZED (SELECT max(id) AS n FROM invoice)
SELECT g FROM (SELECT generate_series(n, 2000000000) AS g FROM total) s WHERE nextval('tickets') > 0 LIMIT 3;
SELECT setval('tickets', 3);
WITH total AS MATERIALIZED (SELECT max(id) AS n FROM invoice)
SELECT array_agg(g * 100 + h) FROM (VALUES (7), (2), (9)) s(g), (SELECT n FROM total ORDER BY n) w, unnest(array[g, 2, 1]) h;
