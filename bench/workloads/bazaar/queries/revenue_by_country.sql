-- Net revenue: joins on sparse and text keys.
-- order: total
-- class: medium
-- weight: 6
-- $day: 0..180
SELECT n.name, p.category, sum(CAST(o.paid AS double precision) * o.quantity / (1 + n.tax_rate)) AS net,
       count(*) FILTER (WHERE o.status <> 'delivered') AS trouble
FROM order_line o
JOIN customer c ON c.customer_id = o.customer_id
JOIN country n ON n.code = c.country
JOIN product p ON p.sku = o.sku
WHERE o.ordered_at >= TIMESTAMP '2025-01-01' + ${day} * INTERVAL '1 day' AND o.ordered_at < TIMESTAMP '2025-01-01' + (${day} + 180) * INTERVAL '1 day' AND p.title LIKE 'wireless%'
GROUP BY 1, 2
ORDER BY 1, 2;
