-- Distinct customers, with subtotals.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..900
SELECT t.country, t.format, count(DISTINCT s.customer_id) AS customers, sum(s.price) AS price
FROM sale s
JOIN store t ON t.store_id = s.store_id
WHERE s.sold_at >= DATE '2024-01-01' + ${day} AND s.sold_at < DATE '2024-01-01' + ${day} + 180
GROUP BY ROLLUP (t.country, t.format)
ORDER BY 1, 2;
