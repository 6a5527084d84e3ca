-- Every filter of the page is set.
-- order: total
-- class: short
-- weight: 10
-- $day: 0..900
-- $country: 0..22
SELECT p.category, coalesce(m.medium, 'none') AS medium, count(*) AS lines, sum(s.price) AS price
FROM sale s
JOIN product p ON p.product_id = s.product_id
JOIN store t ON t.store_id = s.store_id
JOIN customer c ON c.customer_id = s.customer_id
LEFT JOIN promotion m ON m.promotion_id = s.promotion_id
WHERE s.sold_at >= DATE '2024-01-01' + ${day} AND s.sold_at < DATE '2024-01-01' + ${day} + 180
  AND t.country IN ('Country ${country}', 'Country 2', 'Country 5') AND t.format <> 'outlet' AND c.segment = 'corporate'
  AND s.channel IN ('web', 'app') AND s.status = 'completed' AND s.discount BETWEEN 0.05 AND 0.20 AND s.quantity > 2
GROUP BY 1, 2
ORDER BY 1, 2;
