-- Each consignee's latest event as of a day, deep in a list by lateness.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 120..180
SELECT *
FROM (SELECT DISTINCT ON (consignee_id) *
      FROM parcel_event
      WHERE event_date <= DATE '2025-01-01' + ${day}
      ORDER BY consignee_id, event_time DESC, event_id) latest
ORDER BY late_risk DESC, event_id
LIMIT 20 OFFSET 1000;
