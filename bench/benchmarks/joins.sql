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
-- name: or_left
SELECT count(*), count(p.lot) FROM (SELECT * FROM entry WHERE lot < 2) e
LEFT JOIN (SELECT * FROM posting WHERE lot < 4) p ON p.document = e.document OR p.sparse = e.sparse + 1000003;
-- name: or_anti
SELECT count(*) FROM entry e
WHERE lot < 2 AND NOT EXISTS (SELECT FROM posting p WHERE p.lot < 4 AND (p.token = e.token OR p.posting_id = e.shipment_id));
