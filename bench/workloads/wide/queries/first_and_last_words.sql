-- For the largest shippers: the first parcel, the last note and the median distance.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..30
SELECT shipper_id, count(*) AS events,
       (array_agg(tracking_no ORDER BY event_time, event_id))[1] AS first_parcel,
       (array_agg(handling_note ORDER BY event_time DESC, event_id))[1] AS last_note,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY distance_km) AS median_km
FROM parcel_event
WHERE shipper_id <= 20 AND event_date >= DATE '2025-01-01' + ${day}
GROUP BY shipper_id
ORDER BY shipper_id;
