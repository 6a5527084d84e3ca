-- Distinct customers and products for each month and channel.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..700
SELECT date_trunc('month', s.sold_at) AS month, s.channel, count(DISTINCT s.customer_id) AS customers, count(DISTINCT s.product_id) AS products
FROM sale s
WHERE s.sold_at >= DATE '2024-01-01' + ${day} AND s.sold_at < DATE '2024-01-01' + ${day} + 365
GROUP BY 1, 2
ORDER BY 1, 2;
