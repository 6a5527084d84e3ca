-- A quarter's most visited URLs.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..90
SELECT page_url, count(*) AS visits, count(DISTINCT consignee_id) AS visitors
FROM parcel_event
WHERE event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 89
GROUP BY page_url
ORDER BY visits DESC, page_url
LIMIT 30;
