-- A page of one shipper's events, newest first.
-- order: total
-- class: short
-- weight: 8
-- $shipper: 1 | 1 | 2 | 3 | 10 | 40
-- $page: 0..40
SELECT *
FROM parcel_event
WHERE shipper_id = ${shipper}
ORDER BY event_time DESC, event_id
LIMIT 25 OFFSET ${page} * 25;
