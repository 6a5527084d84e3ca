-- The slowest views of a week.
-- order: total
-- class: short
-- weight: 15
-- $day: 0..355
SELECT view_id, url, load_ms FROM page_view
WHERE seen_at >= TIMESTAMP '2025-01-01' + ${day} * INTERVAL '1 day' AND seen_at < TIMESTAMP '2025-01-01' + (${day} + 7) * INTERVAL '1 day'
ORDER BY load_ms DESC, view_id
LIMIT 20;
