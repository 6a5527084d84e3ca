-- All of history, by month.
-- order: total
-- class: medium
-- weight: 4
-- $quantity: 1..3
SELECT date_trunc('month', s.sold_at) AS month, count(*) AS lines, sum(s.price * s.quantity * (1 - s.discount)) AS revenue, avg(s.discount) AS discount
FROM sale s
WHERE s.status <> 'cancelled' AND s.quantity >= ${quantity}
GROUP BY 1
ORDER BY 1;
