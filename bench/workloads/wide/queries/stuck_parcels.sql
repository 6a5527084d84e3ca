-- The latest event of each of a month's parcels, where that is an exception: the most valuable first.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..150
SELECT *
FROM (SELECT *, row_number() OVER (PARTITION BY tracking_no ORDER BY event_time DESC, event_id) AS recency
      FROM parcel_event
      WHERE event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 29) e
WHERE recency = 1 AND status = 'exception'
ORDER BY declared_value DESC, event_id
LIMIT 50;
