-- Each van's latest whole event, those with the flattest batteries first.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 100..180
SELECT *
FROM (SELECT *, row_number() OVER (PARTITION BY vehicle_plate ORDER BY received_time DESC, event_id) AS place
      FROM parcel_event
      WHERE vehicle_plate IS NOT NULL AND event_date <= DATE '2025-01-01' + ${day}) e
WHERE place = 1
ORDER BY battery, event_id
LIMIT 40;
