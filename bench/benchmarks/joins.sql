-- Joins of large tables off their distribution keys, for joins.py. They read the `scattered` workload's tables, and these.
-- name: setup
CREATE TABLE entry AS
SELECT event_id, (event_id * 2654435761 % 1000000007) * 1000003 AS sparse, 'DOC-' || (event_id * 48271 % 2147483647) || '-X' AS document,
       CAST(md5(CAST(event_id AS text)) AS uuid) AS token, scanner, facility_id, carrier_id, event_date, weight_kg, event_type_id,
       CAST(event_id % 1000 AS integer) AS lot, shipment_id
FROM shipment_event WHERE event_type_id IN (1, 2, 3, 4) DISTRIBUTED BY (event_id);
CREATE TABLE posting AS
SELECT event_id * 7 AS posting_id, sparse, document, token, scanner, facility_id, event_date, weight_kg, lot
FROM entry WHERE event_id % 7 < 4 DISTRIBUTED BY (posting_id);
-- name: sparse_inner
SELECT count(*), sum(e.weight_kg - p.weight_kg) FROM entry e JOIN posting p ON p.sparse = e.sparse;
-- name: text_inner
SELECT count(*), sum(e.weight_kg - p.weight_kg) FROM entry e JOIN posting p ON p.document = e.document;
-- name: uuid_inner
SELECT count(*), sum(e.weight_kg - p.weight_kg) FROM entry e JOIN posting p ON p.token = e.token;
-- name: text_full
SELECT count(*), count(p.lot), sum(e.weight_kg) FROM entry e FULL JOIN posting p ON p.document = e.document;
-- name: text_anti
SELECT count(*), sum(weight_kg) FROM entry e WHERE NOT EXISTS (SELECT FROM posting p WHERE p.document = e.document);
-- name: composite_self
SELECT count(*), sum(a.weight_kg) FROM entry a JOIN entry b
ON a.scanner = b.scanner AND a.facility_id = b.facility_id AND a.event_date = b.event_date
WHERE a.event_type_id = 1 AND b.event_type_id > 1;
-- name: text_quarter
SELECT count(*), sum(e.weight_kg - p.weight_kg) FROM entry e JOIN posting p ON p.document = e.document WHERE p.lot < 300;
-- name: both_filtered
SELECT count(*), sum(e.weight_kg - p.weight_kg) FROM entry e JOIN posting p ON p.document = e.document
WHERE p.lot < 300 AND e.carrier_id < 25;
-- name: left_selective
SELECT count(*), sum(p.weight_kg) FROM entry e LEFT JOIN (SELECT sparse, sum(weight_kg) AS weight_kg FROM posting GROUP BY 1) p
ON p.sparse = e.sparse WHERE e.lot < 50;
-- name: scalar_selective
SELECT count(*), sum((SELECT p.weight_kg FROM posting p WHERE p.document = e.document)) FROM entry e WHERE e.lot < 50;
-- name: mark_selective
SELECT count(*) FROM entry e WHERE e.lot < 50 AND (e.carrier_id = 1 OR EXISTS (SELECT FROM posting p WHERE p.document = e.document));
-- name: chain
SELECT count(*), sum(l.amount), sum(p.weight_kg) FROM entry e JOIN posting p ON p.document = e.document
JOIN invoice_line l ON l.shipment_id = e.shipment_id JOIN payment y ON y.invoice_id = l.invoice_id
WHERE y.paid_date < DATE '2025-04-01' AND p.lot < 300;
-- name: dozen_joins
SELECT rs.continent AS shipper_continent, rc.continent AS consignee_continent, f.kind, v.name AS service, d.is_weekend,
       count(*) AS scans, sum(e.weight_kg * l.distance_km) AS kg_km, max(e.delay_minutes) AS worst_delay
FROM shipment_event e
JOIN shipment s ON s.shipment_id = e.shipment_id
JOIN shipper p ON p.shipper_id = e.shipper_id
JOIN region rs ON rs.region_id = p.region_id
JOIN consignee n ON n.consignee_id = s.consignee_id
JOIN region rc ON rc.region_id = n.region_id
JOIN facility f ON f.facility_id = e.facility_id
JOIN carrier c ON c.carrier_id = e.carrier_id
JOIN event_type t ON t.event_type_id = e.event_type_id
JOIN service v ON v.service_id = s.service_id
JOIN lane l ON l.lane_id = s.lane_id
JOIN facility o ON o.facility_id = l.origin_id
JOIN calendar d ON d.day = e.event_date
WHERE e.event_date >= DATE '2025-01-01' + 200 AND e.event_date < DATE '2025-01-01' + 200 + 60
  AND p.industry <> 'food' AND c.mode = 'road' AND t.name <> 'booked' AND o.kind <> 'port'
GROUP BY rs.continent, rc.continent, f.kind, v.name, d.is_weekend
ORDER BY 1, 2, 3, 4, 5;
-- name: unbilled_deliveries
SELECT p.tier, p.industry, count(*) AS shipments, sum(e.weight_kg) AS kg
FROM shipment_event e
JOIN shipper p ON p.shipper_id = e.shipper_id
WHERE e.event_type_id = 10
  AND e.event_date >= DATE '2025-01-01' + 200 AND e.event_date < DATE '2025-01-01' + 200 + 365
  AND NOT EXISTS (SELECT 1 FROM invoice_line l WHERE l.shipment_id = e.shipment_id)
GROUP BY p.tier, p.industry
ORDER BY p.tier, p.industry;
-- name: contract_accrual
SELECT k.plan, c.fiscal_month, count(*) AS pickups, sum(e.weight_kg * k.rate_per_kg) AS accrued
FROM shipment_event e
JOIN contract k ON k.shipper_id = e.shipper_id AND e.event_date BETWEEN k.valid_from AND k.valid_to
JOIN calendar c ON c.day = e.event_date
WHERE e.event_type_id IN (2, 5)
  AND e.event_date >= DATE '2025-01-01' + 200 AND e.event_date < DATE '2025-01-01' + 200 + 365
GROUP BY k.plan, c.fiscal_month
ORDER BY k.plan, c.fiscal_month;
-- name: receivables_aging
WITH invoice AS (
    SELECT invoice_id, shipper_id, currency, min(invoice_date) AS issued, sum(amount) AS billed
    FROM invoice_line
    WHERE invoice_date <= DATE '2025-01-01' + 500
    GROUP BY invoice_id, shipper_id, currency
)
SELECT s.tier, i.currency, least((DATE '2025-01-01' + 500 - i.issued) / 30, 4) AS months_old,
       count(*) AS invoices, sum(i.billed - coalesce(p.amount, 0)) AS owed
FROM invoice i
LEFT JOIN payment p ON p.invoice_id = i.invoice_id AND p.paid_date <= DATE '2025-01-01' + 500
JOIN shipper s ON s.shipper_id = i.shipper_id
WHERE i.billed > coalesce(p.amount, 0)
GROUP BY 1, 2, 3
ORDER BY 1, 2, 3;
-- name: or_left
SELECT count(*), count(p.lot) FROM (SELECT * FROM entry WHERE lot < 2) e
LEFT JOIN (SELECT * FROM posting WHERE lot < 4) p ON p.document = e.document OR p.sparse = e.sparse + 1000003;
-- name: or_anti
SELECT count(*) FROM entry e
WHERE lot < 2 AND NOT EXISTS (SELECT FROM posting p WHERE p.lot < 4 AND (p.token = e.token OR p.posting_id = e.shipment_id));
