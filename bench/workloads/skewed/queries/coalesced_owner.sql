-- A chain of outer joins, the last on a coalesce.
-- order: total
-- class: medium
-- weight: 5
-- $day: 0..270
SELECT coalesce(o.plan, 'unknown') AS plan, count(*) AS clicks, sum(coalesce(c.revenue, 0)) AS revenue
FROM click c
LEFT JOIN account a ON a.account_id = c.account_id
LEFT JOIN account o ON o.account_id = coalesce(a.parent_id, a.account_id)
WHERE c.clicked_at >= DATE '2025-01-01' + ${day} AND c.clicked_at < DATE '2025-01-01' + ${day} + 90
GROUP BY 1
ORDER BY 1;
