-- Where one carrier billed for more weight than we handed over.
-- order: total
-- class: short
-- weight: 10
-- $carrier: 100..249
-- $day: 0..330
SELECT c.waybill, b.document_no, c.weight_kg, b.billed_kg, b.amount
FROM carrier_bill b
JOIN consignment c ON c.carrier_code = b.carrier_code AND c.carrier_ref = b.carrier_ref
WHERE b.carrier_code = 'CAR${carrier}' AND b.bill_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 29
  AND b.billed_kg > c.weight_kg
ORDER BY b.billed_kg - c.weight_kg DESC, b.bill_id
LIMIT 50;
