-- Carriers that billed the same consignment again.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..270
SELECT again.carrier_code, count(*) AS bills, sum(again.amount) AS to_recover
FROM carrier_bill again
JOIN carrier_bill original
  ON original.carrier_code = again.carrier_code AND original.carrier_ref = again.carrier_ref AND original.bill_date < again.bill_date
WHERE again.bill_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 89
GROUP BY again.carrier_code
ORDER BY to_recover DESC, again.carrier_code
LIMIT 25;
