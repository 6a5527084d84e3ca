-- The figures at the top of the page.
-- order: total
-- class: short
-- weight: 12
-- $day: 0..1060
SELECT count(*) AS lines, count(DISTINCT s.order_id) AS orders, count(DISTINCT s.customer_id) AS customers,
       sum(s.price * s.quantity * (1 - s.discount)) AS revenue, avg(s.rating) AS rating
FROM sale s
WHERE s.sold_at >= DATE '2024-01-01' + ${day} AND s.sold_at < DATE '2024-01-01' + ${day} + 30 AND s.status = 'completed';
