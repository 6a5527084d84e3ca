-- Every event of one order, found by its UUID.
-- order: total
-- class: short
-- weight: 9
-- $n: 1..100000000
SELECT event_id, event_time, status, facility_id, signed_by, handling_note, payload
FROM parcel_event
WHERE order_uuid = CAST(md5('order' || (1 + ${n} % (${rows} / 6))) AS uuid)
ORDER BY event_time, event_id;
