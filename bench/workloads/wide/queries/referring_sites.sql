-- A month's referrers by host and source, cut out of the URL.
-- order: total
-- class: medium
-- weight: 3
-- $day: 0..150
SELECT regexp_replace(referrer_url, '^https?://(?:www\.|m\.)?([^/]+)/.*$', '\1') AS host,
       split_part(split_part(referrer_url, 'utm_source=', 2), '&', 1) AS source, count(*) AS visits
FROM parcel_event
WHERE event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 29
  AND referrer_url IS NOT NULL
GROUP BY 1, 2
ORDER BY visits DESC, host, source
LIMIT 40;
