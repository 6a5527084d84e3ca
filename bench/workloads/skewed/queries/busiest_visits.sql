-- Millions of groups, two of which hold 40% of the rows.
-- order: total
-- class: heavy
-- weight: 3
-- $day: 0..180
SELECT c.visit_id, count(*) AS clicks, count(DISTINCT c.page) AS pages, max(c.millis) AS slowest
FROM click c
WHERE c.clicked_at >= DATE '2025-01-01' + ${day} AND c.clicked_at < DATE '2025-01-01' + ${day} + 180
GROUP BY 1
ORDER BY clicks DESC, 1
LIMIT 20;
