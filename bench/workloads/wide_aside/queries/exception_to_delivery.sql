-- The longest waits from an exception to a delivery of the same order, with both events' text.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..60
SELECT x.tracking_no, x.event_id AS exception_id, d.event_id AS delivery_id, x.event_time AS raised, d.event_time AS delivered,
       x.handling_note, x.payload, d.handling_note AS delivery_note, d.signed_by, d.photo_url, c.name, c.profile
FROM parcel_event x
JOIN parcel_event d ON d.order_uuid = x.order_uuid AND d.event_time > x.event_time
JOIN consignee c ON c.consignee_id = d.consignee_id
WHERE x.status = 'exception' AND d.status = 'delivered' AND x.event_date >= DATE '2025-01-01' + ${day}
ORDER BY d.event_time - x.event_time DESC, x.event_id, d.event_id
LIMIT 30;
