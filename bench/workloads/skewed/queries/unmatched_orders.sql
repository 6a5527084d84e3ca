-- A full join whose key is NULL in nine rows of ten.
-- order: total
-- class: heavy
-- weight: 3
-- $day: 0..180
SELECT c.click_id IS NULL AS no_click, p.order_id IS NULL AS no_purchase, count(*) AS n, sum(c.revenue) AS revenue, sum(p.amount) AS amount
FROM (SELECT * FROM click c WHERE c.clicked_at >= DATE '2025-01-01' + ${day} AND c.clicked_at < DATE '2025-01-01' + ${day} + 180) c
FULL JOIN purchase p ON p.order_id = c.order_id
GROUP BY 1, 2
ORDER BY 1, 2;
