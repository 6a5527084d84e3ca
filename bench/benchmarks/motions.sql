-- Statements whose cost is mostly in their motions, over the tables of `kestrel`.

-- name: load
DROP TABLE IF EXISTS moved_lines;
CREATE TABLE moved_lines AS
SELECT invoice_id, shipment_id, shipper_id, charge_code_id, invoice_date, currency, amount FROM invoice_line
DISTRIBUTED BY (shipment_id);
-- name: narrow_rows
SELECT count(*), sum(e.weight_kg) FROM shipment_event e JOIN shipment s ON s.shipment_id = e.event_id / 10 + 1
WHERE s.lane_id = 7 OR e.weight_kg < s.weight_kg;
-- name: groups
SELECT count(*), sum(scans) FROM (SELECT event_id + carrier_id, count(*) AS scans FROM shipment_event GROUP BY 1) g;
