-- Each shipper's latest row, with one shipper owning 30% of the rows.
-- rows: 400000
CREATE TEMP TABLE s AS SELECT i AS id, CASE WHEN i % 10 < 3 THEN 1 ELSE i % 2003 END AS shipper, TIMESTAMP '2024-01-01' + i * INTERVAL '1 min' AS at FROM generate_series(1, $rows) i;
-- case: latest-row-not-exists = 2003
SELECT count(*) FROM s WHERE NOT EXISTS (SELECT FROM s n WHERE n.shipper = s.shipper AND n.at > s.at);
-- rewritten
SELECT count(*) FROM s JOIN (SELECT shipper, max(at) AS at FROM s GROUP BY 1) m USING (shipper, at);
