-- A quarter's consignments against its carrier bills: matched, to be accrued, or not from this quarter's freight.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..270
SELECT k.mode,
       CASE WHEN b.bill_id IS NULL THEN 'accrue' WHEN c.waybill IS NULL THEN 'unmatched' WHEN b.billed_kg <> c.weight_kg THEN 'disputed' ELSE 'matched' END AS status,
       count(*) AS items, sum(c.weight_kg) AS weight_kg, sum(b.amount) AS billed
FROM (SELECT * FROM consignment WHERE shipped_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 89) c
FULL JOIN (SELECT * FROM carrier_bill WHERE bill_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 89) b
  ON b.carrier_code = c.carrier_code AND b.carrier_ref = c.carrier_ref
JOIN carrier k ON k.carrier_code = coalesce(c.carrier_code, b.carrier_code)
GROUP BY 1, 2
ORDER BY 1, 2;
