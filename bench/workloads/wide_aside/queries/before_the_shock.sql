-- The hardest knocks, each with the parcel's previous note and, if it is fragile, its number of later events.
-- order: total
-- class: medium
-- weight: 3
-- $day: 0..120
SELECT e.event_id, e.tracking_no, e.shock_g, e.goods_description,
       (SELECT p.handling_note FROM parcel_event p
        WHERE p.tracking_no = e.tracking_no AND p.event_time < e.event_time
        ORDER BY p.event_time DESC, p.event_id LIMIT 1) AS previous_note,
       CASE WHEN e.is_fragile THEN (SELECT count(*) FROM parcel_event n WHERE n.order_uuid = e.order_uuid AND n.event_time > e.event_time) END AS later_events
FROM parcel_event e
WHERE e.shock_g IS NOT NULL AND e.event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 59
ORDER BY e.shock_g DESC, e.event_id
LIMIT 25;
