-- Lines that paid well above their product's average: a correlated subquery.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..270
SELECT o.status, count(*) AS lines, sum(o.paid) AS paid
FROM order_line o
WHERE o.ordered_at >= TIMESTAMP '2025-01-01' + ${day} * INTERVAL '1 day' AND o.ordered_at < TIMESTAMP '2025-01-01' + (${day} + 90) * INTERVAL '1 day'
  AND o.paid * (SELECT count(*) FROM order_line a WHERE a.sku = o.sku) > 1.5 * (SELECT sum(a.paid) FROM order_line a WHERE a.sku = o.sku)
GROUP BY o.status
ORDER BY o.status;
