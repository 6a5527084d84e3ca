-- One morning's events at the busiest facilities.
-- order: total
-- class: short
-- weight: 8
-- $day: 1..175
SELECT facility_id, count(*) AS events, count(exception_code) AS exceptions, max(dwell_seconds) AS longest_dwell, max(tracking_no) AS a_parcel
FROM parcel_event
WHERE event_time >= TIMESTAMP '2025-01-01 06:00:00' + ${day} * INTERVAL '1 day'
  AND event_time < TIMESTAMP '2025-01-01 12:00:00' + ${day} * INTERVAL '1 day'
GROUP BY facility_id
ORDER BY events DESC, facility_id
LIMIT 25;
