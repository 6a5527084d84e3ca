-- What people search for: a pattern over long strings, and a group for each.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..270
SELECT url, count(*) AS searches FROM page_view
WHERE url LIKE '%search?q=%' AND seen_at >= TIMESTAMP '2025-01-01' + ${day} * INTERVAL '1 day' AND seen_at < TIMESTAMP '2025-01-01' + (${day} + 90) * INTERVAL '1 day'
GROUP BY url
ORDER BY searches DESC, url
LIMIT 25;
