-- A month's deliveries that are on no invoice.
-- order: total
-- class: medium
-- weight: 5
-- $day: 0..330
SELECT d.entity_id, count(*) AS consignments, sum(c.weight_kg) AS weight_kg
FROM consignment c
JOIN depot d ON d.depot_code = c.origin
WHERE c.delivered_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 29
  AND c.waybill IN (SELECT waybill FROM consignment EXCEPT SELECT waybill FROM invoice_line)
GROUP BY d.entity_id
ORDER BY d.entity_id;
