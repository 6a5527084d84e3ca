-- Statements whose cost is mostly in their motions, over the tables of `kestrel`.

-- name: load

CREATE TEMPORARY TABLE moved_events ON COMMIT DROP AS
SELECT event_id, shipment_id, shipper_id, event_type_id, event_date, weight_kg FROM shipment_event WHERE event_type_id <= 5
DISTRIBUTED BY (event_id);
-- name: narrow_rows
SELECT count(*), sum(e.weight_kg) FROM shipment_event e JOIN shipment s ON s.shipment_id = e.event_id / 10 + 1
WHERE s.lane_id = 7 OR e.weight_kg < s.weight_kg;
-- name: groups
SELECT count(*), sum(scans) FROM (SELECT event_id + carrier_id, count(*) AS scans FROM shipment_event GROUP BY 1) g;
-- name: cut_median
SELECT event_type_id % 4, percentile_cont(0.5) WITHIN GROUP (ORDER BY CAST(weight_kg AS double precision)) FROM shipment_event GROUP BY 1 ORDER BY 1;
-- name: cut_window
SELECT max(n), sum(n % 7) FROM (SELECT sum(event_type_id) OVER (ORDER BY event_date, event_id) AS n FROM shipment_event) s;
-- name: setup
-- The shippers and contracts of a cluster that is far larger, and facts that name 3% of those shippers.
CREATE TABLE IF NOT EXISTS account AS
SELECT CAST(i AS integer) AS id, 'tier ' || CAST(i AS bigint) * 1583458089 % 2147483647 % 7 AS tier
FROM generate_series(1, 10000000) g(i) DISTRIBUTED BY (id);
CREATE TABLE IF NOT EXISTS rate AS
SELECT id AS account_id, DATE '2025-01-01' + q * 190 AS valid_from, DATE '2025-01-01' + q * 190 + 189 AS valid_to, (id + q) % 900 AS cents
FROM account, generate_series(0, 3) g(q) DISTRIBUTED RANDOMLY;
CREATE TABLE IF NOT EXISTS posting AS
SELECT CAST(1 + u * u / 500000 * u / 500000 * 20 AS integer) AS account_id, event_date AS day, event_type_id AS kind
FROM (SELECT *, event_id * 742938285 % 2147483647 % 500000 AS u FROM shipment_event) e DISTRIBUTED RANDOMLY;
-- name: large_dimension
SELECT a.tier, sum(p.kind) FROM posting p JOIN account a ON a.id = p.account_id GROUP BY 1 ORDER BY 1;
-- name: large_band
SELECT count(*), sum(p.kind * r.cents) FROM posting p
JOIN rate r ON r.account_id = p.account_id AND p.day BETWEEN r.valid_from AND r.valid_to;
-- name: series_load
-- These two need no large table, and are large enough to go by host among 192 segments.
CREATE TEMPORARY TABLE numbers ON COMMIT DROP AS
SELECT i, i / 100000 AS day FROM generate_series(1, CAST(100000000 AS bigint)) g(i) DISTRIBUTED BY (i);
-- name: series_groups
SELECT count(*), sum(n), sum(i)
FROM (SELECT CAST(lane_id AS bigint) * 4999 + j AS i, count(*) AS n FROM lane, generate_series(1, 5000) g(j) GROUP BY 1) s;
