-- An outer join whose key is mostly NULL or the robot.
-- order: total
-- class: medium
-- weight: 8
-- $day: 0..180
SELECT a.plan, a.country, count(*) AS clicks, sum(c.revenue) AS revenue, avg(c.millis) AS millis
FROM click c
LEFT JOIN account a ON a.account_id = c.account_id
WHERE c.clicked_at >= DATE '2025-01-01' + ${day} AND c.clicked_at < DATE '2025-01-01' + ${day} + 180
GROUP BY 1, 2
ORDER BY 1, 2;
