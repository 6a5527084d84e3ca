-- A top-N whose first key is NULL in most rows.
-- order: total
-- class: short
-- weight: 10
-- $day: 0..300
SELECT c.click_id, c.revenue, c.campaign
FROM click c
WHERE c.clicked_at >= DATE '2025-01-01' + ${day} AND c.clicked_at < DATE '2025-01-01' + ${day} + 60
ORDER BY c.revenue DESC NULLS FIRST, c.campaign, c.click_id
LIMIT 50;
