-- A period whose open end is tested by OR ... IS NULL.
-- rows: 200000
CREATE TEMP TABLE s AS SELECT i AS id, CASE WHEN i % 10 < 3 THEN 1 ELSE i % 2003 END AS shipper, TIMESTAMP '2024-01-01' + i * INTERVAL '1 min' AS at FROM generate_series(1, $rows) i;
CREATE TEMP TABLE r AS SELECT 1 AS shipper, TIMESTAMP '2024-01-01' + i * INTERVAL '5 min' AS at, CASE WHEN i < $rows / 5 THEN TIMESTAMP '2024-01-01' + (i + 1) * INTERVAL '5 min' END AS until, i % 97 AS rate FROM generate_series(0, $rows / 5) i;
-- case: open-ended-period = 2881702
SELECT sum(rate) FROM s JOIN r ON r.shipper = s.shipper AND s.at >= r.at AND (s.at < until OR until IS NULL);
-- rewritten
SELECT sum(rate) FROM s JOIN r ON r.shipper = s.shipper AND s.at >= r.at AND s.at < coalesce(until, '9999-12-31');
