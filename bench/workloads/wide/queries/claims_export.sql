-- A page of the largest claims, with every column of the event and of the consignee.
-- order: total
-- class: medium
-- weight: 4
-- $offset: 0..500
-- $country: US | DE | GB | FR
SELECT e.*, c.*
FROM parcel_event e
JOIN consignee c ON c.consignee_id = e.consignee_id
WHERE e.claim_amount IS NOT NULL AND c.country = '${country}'
ORDER BY e.claim_amount DESC, e.event_id
LIMIT 40 OFFSET ${offset};
