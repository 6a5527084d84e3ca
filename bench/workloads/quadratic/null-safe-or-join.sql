-- A null-safe equality that is spelt with OR.
-- rows: 100000
CREATE TEMP TABLE a AS SELECT nullif(i, 1) AS k, i AS id, nullif(i % 20, 0) AS depot FROM generate_series(1, $rows) i;
CREATE TEMP TABLE b AS SELECT * FROM a WHERE id % 2 = 1 OR id % 40 = 0;
-- case: null-safe-or-join = 52500
SELECT count(*) FROM a JOIN b ON a.k = b.k OR (a.k IS NULL AND b.k IS NULL);
-- rewritten
SELECT count(*) FROM a JOIN b ON a.k IS NOT DISTINCT FROM b.k;
