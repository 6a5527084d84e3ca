-- Distinct counts under a hot text key.
-- order: total
-- class: medium
-- weight: 6
-- $day: 0..270
SELECT c.page, count(DISTINCT c.account_id) AS accounts, count(*) AS clicks
FROM click c
WHERE c.clicked_at >= DATE '2025-01-01' + ${day} AND c.clicked_at < DATE '2025-01-01' + ${day} + 90
GROUP BY 1
ORDER BY accounts DESC, 1
LIMIT 20;
