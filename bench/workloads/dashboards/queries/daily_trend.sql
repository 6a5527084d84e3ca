-- A line for each channel.
-- order: total
-- class: short
-- weight: 12
-- $day: 0..1000
SELECT date_trunc('day', s.sold_at) AS day, s.channel, sum(s.price * s.quantity) AS revenue
FROM sale s
WHERE s.sold_at >= DATE '2024-01-01' + ${day} AND s.sold_at < DATE '2024-01-01' + ${day} + 90 AND s.status IN ('completed', 'returned')
GROUP BY 1, 2
ORDER BY 1, 2;
