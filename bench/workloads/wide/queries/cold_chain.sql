-- A fortnight's warmest fragile parcels, and who should be told.
-- order: total
-- class: short
-- weight: 7
-- $day: 0..165
-- $degrees: 20..33
SELECT e.tracking_no, e.event_time, e.temperature_c, e.humidity, e.latitude, e.longitude, e.goods_description, c.name, c.email
FROM parcel_event e
JOIN consignee c ON c.consignee_id = e.consignee_id
WHERE e.event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 13
  AND e.is_fragile AND e.temperature_c > ${degrees}
ORDER BY e.temperature_c DESC, e.event_id
LIMIT 20;
