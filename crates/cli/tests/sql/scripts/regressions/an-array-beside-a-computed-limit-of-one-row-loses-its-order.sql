-- An aggregate took an array's elements in order beside a query of one row, but not once that row had passed a limit whose count is computed.
CREATE TABLE article (id int, name text) DISTRIBUTED BY (id);
INSERT INTO article SELECT i, 'article ' || i FROM generate_series(1, 100000) i;
CREATE TABLE invoice (id int, lines int[]) DISTRIBUTED BY (id);
INSERT INTO invoice SELECT i, array[9, 6, 3, i, 1, 8, 5, 2] FROM generate_series(1, 50) i;
CREATE VIEW latest AS SELECT * FROM invoice ORDER BY id DESC LIMIT 1;
ANALYZE;

SELECT array_agg((SELECT name FROM article WHERE id = line))
FROM (TABLE latest LIMIT (SELECT count(*) FROM invoice)) s, unnest(lines) line;
SELECT array_agg((SELECT name FROM article WHERE id = line))
FROM (SELECT unnest(lines) AS line FROM (TABLE latest OFFSET (SELECT min(id) - 1 FROM invoice)) s) s;
WITH w AS MATERIALIZED (SELECT * FROM (TABLE latest LIMIT (SELECT 2)) s LIMIT (SELECT 3))
SELECT array_agg((SELECT name FROM article WHERE id = line)) FROM w, unnest(lines) line;
SELECT array_agg((SELECT name FROM article WHERE id = line)) FROM (TABLE latest LIMIT (SELECT 0)) s, unnest(lines) line;
-- The fuzzer's shape, of seed 93020058.
CREATE TABLE stored (n serial, id int) DISTRIBUTED BY (id);
WITH added AS (
  INSERT INTO stored (id) SELECT line FROM (TABLE latest LIMIT (SELECT count(*) FROM invoice)) s, unnest(lines) line RETURNING *)
SELECT array_agg(id), sum(n * id) FROM added;
-- A first fix took this union for such a limit, and interleaved its two arrays.
SELECT array_agg(line) FROM (
  SELECT lines, row_number() OVER () id FROM (SELECT array[3, 1, 2] lines) z UNION ALL VALUES (array[40, 30, 20], 7::bigint)) s, unnest(lines) line;
