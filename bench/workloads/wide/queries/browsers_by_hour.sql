-- A month's traffic by browser, hour of the day and mail provider.
-- order: total
-- class: medium
-- weight: 3
-- $day: 0..150
SELECT regexp_replace(user_agent, '^.* ([A-Za-z]+)/([0-9]+)\.[0-9.]+$', '\1') AS browser,
       substr(CAST(event_time AS text), 12, 2) || ':00' AS hour, lower(split_part(contact_email, '@', 2)) AS provider, count(*) AS events
FROM parcel_event
WHERE event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 29
GROUP BY 1, 2, 3
ORDER BY events DESC, 1, 2, 3
LIMIT 50;
