-- Categories in the same order: a self-join on a text key.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..180
SELECT pa.category AS first, pb.category AS second, count(*) AS orders
FROM order_line a
JOIN order_line b ON b.order_no = a.order_no AND b.sku > a.sku
JOIN product pa ON pa.sku = a.sku
JOIN product pb ON pb.sku = b.sku
WHERE a.ordered_at >= TIMESTAMP '2025-01-01' + ${day} * INTERVAL '1 day' AND a.ordered_at < TIMESTAMP '2025-01-01' + (${day} + 180) * INTERVAL '1 day'
GROUP BY 1, 2
ORDER BY orders DESC, 1, 2
LIMIT 50;
