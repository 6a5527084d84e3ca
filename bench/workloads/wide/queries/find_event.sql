-- The event whose UUID is in a support ticket, with its consignee.
-- order: total
-- class: short
-- weight: 8
-- $n: 1..100000000
SELECT e.*, c.name, c.phone, c.preferences
FROM parcel_event e
JOIN consignee c ON c.consignee_id = e.consignee_id
WHERE e.event_uuid = CAST(md5('event' || (1 + ${n} % ${rows})) AS uuid)
ORDER BY e.event_id;
