-- NOT IN of two columns, of which one is 5% NULL.
-- rows: 200000
CREATE TEMP TABLE a AS SELECT nullif(i, 1) AS k, i AS id, nullif(i % 20, 0) AS depot FROM generate_series(1, $rows) i;
CREATE TEMP TABLE b AS SELECT * FROM a WHERE id % 2 = 1 OR id % 40 = 0;
-- case: not-in-pair = 95000
SELECT count(*) FROM a WHERE (id, depot) NOT IN (SELECT id, depot FROM b);
-- rewritten
SELECT count(*) FROM a WHERE NOT EXISTS (SELECT FROM b WHERE b.id = a.id AND (a.depot = b.depot) IS NOT FALSE);
