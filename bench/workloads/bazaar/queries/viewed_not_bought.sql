-- Customers who looked at a product and never bought it. Many of the keys are NULL.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..240
SELECT c.country, count(*) AS views, count(c.email) AS reachable
FROM page_view v LEFT JOIN customer c ON c.customer_id = v.customer_id
WHERE v.seen_at >= TIMESTAMP '2025-01-01' + ${day} * INTERVAL '1 day' AND v.seen_at < TIMESTAMP '2025-01-01' + (${day} + 120) * INTERVAL '1 day'
  AND NOT EXISTS (SELECT 1 FROM order_line o WHERE o.customer_id = v.customer_id AND o.sku = v.sku)
GROUP BY c.country
ORDER BY c.country;
