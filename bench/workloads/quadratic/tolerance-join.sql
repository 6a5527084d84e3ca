-- A difference with a tolerance, beside a hot key.
-- rows: 60000
CREATE TEMP TABLE s AS SELECT i AS id, CASE WHEN i % 10 < 3 THEN 1 ELSE i % 2003 END AS shipper, TIMESTAMP '2024-01-01' + i * INTERVAL '1 min' AS at FROM generate_series(1, $rows) i;
-- case: tolerance-join = 96032
SELECT count(*) FROM s JOIN s p ON p.shipper = s.shipper AND abs(p.id - s.id) <= 2;
-- rewritten
SELECT count(*) FROM s JOIN s p ON p.shipper = s.shipper AND p.id BETWEEN s.id - 2 AND s.id + 2;
