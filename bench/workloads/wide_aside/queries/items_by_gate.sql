-- Three weeks' quantities by gate and firmware, cut out of the JSON.
-- order: total
-- class: medium
-- weight: 3
-- $day: 0..160
SELECT CAST(split_part(split_part(payload, '"gate":', 2), ',', 1) AS integer) AS gate, split_part(firmware, '.', 1) AS major_version,
       sum(CAST(regexp_replace(payload, '^.*"sku":"([0-9]+)","quantity":([0-9]+).*$', '\2') AS integer)) AS quantity,
       count(*) FILTER (WHERE upper(user_agent) LIKE '%ANDROID%') AS from_android
FROM parcel_event
WHERE event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 20
GROUP BY 1, 2
ORDER BY 1, 2;
