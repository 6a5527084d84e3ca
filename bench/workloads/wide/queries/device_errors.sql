-- Two months' scanner errors and latency, cut out of the JSON.
-- order: total
-- class: medium
-- weight: 3
-- $day: 0..120
SELECT split_part(split_part(payload, '"os":"', 2), '"', 1) AS os, split_part(split_part(payload, '"error":"', 2), '"', 1) AS error,
       count(*) AS events, avg(CAST(regexp_replace(payload, '^.*"latency_ms":([0-9]+).*$', '\1') AS integer)) AS latency_ms
FROM parcel_event
WHERE event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 59
  AND payload LIKE '%"error":%'
GROUP BY 1, 2
ORDER BY 1, 2;
