-- Distinct customers for each day.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..270
SELECT CAST(seen_at AS date) AS day, count(DISTINCT customer_id) AS customers, count(*) AS views
FROM page_view
WHERE seen_at >= TIMESTAMP '2025-01-01' + ${day} * INTERVAL '1 day' AND seen_at < TIMESTAMP '2025-01-01' + (${day} + 90) * INTERVAL '1 day'
GROUP BY 1
ORDER BY 1;
