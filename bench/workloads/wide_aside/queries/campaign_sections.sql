-- Which part of the site each campaign led to, cut out of two URLs.
-- order: total
-- class: medium
-- weight: 3
-- $day: 0..150
SELECT regexp_replace(referrer_url, '^.*[?&]utm_source=([a-z]+)&utm_campaign=([^&]*).*$', '\2/\1') AS campaign,
       regexp_replace(page_url, '^https://[^/]+/([a-z]+)/.*$', '\1') AS section, count(*) AS visits, count(DISTINCT session_uuid) AS sessions
FROM parcel_event
WHERE event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 29 AND referrer_url LIKE '%utm_campaign=%'
GROUP BY 1, 2
ORDER BY visits DESC, 1, 2
LIMIT 40;
