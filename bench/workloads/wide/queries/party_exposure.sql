-- A week's charges for one country's accounts, whether they receive the parcel or pay for it.
-- order: total
-- class: medium
-- weight: 3
-- $day: 0..170
-- $country: GB | FR | NL | CA
SELECT c.segment, count(*) AS events, count(DISTINCT c.consignee_id) AS accounts, sum(e.freight_charge) AS charges
FROM parcel_event e
JOIN consignee c ON c.consignee_id = e.consignee_id OR c.consignee_id = e.payer_id
WHERE e.event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 6
  AND c.country = '${country}' AND c.credit_limit > 80000
GROUP BY c.segment
ORDER BY c.segment;
