-- A running balance by recursion.
-- rows: 2000000
CREATE TEMP TABLE s AS SELECT i AS id, i * 613 % 30011 AS kg FROM generate_series(1::bigint, $rows) i;
CREATE INDEX ON s (id);
-- case: recursion-over-a-table = 228932
WITH RECURSIVE t AS (SELECT id, kg AS b FROM s WHERE id = 1 UNION ALL SELECT s.id, greatest(0, b + s.kg - 15000) FROM t JOIN s ON s.id = t.id + 1 WHERE t.id < 1000) SELECT max(b) FROM t;
