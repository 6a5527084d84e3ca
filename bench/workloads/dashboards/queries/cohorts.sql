-- Customers by the month of their first purchase.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..700
SELECT date_trunc('month', first_sale) AS cohort, count(*) AS customers, sum(lines) AS lines
FROM (SELECT s.customer_id, min(s.sold_at) AS first_sale, count(*) AS lines
      FROM sale s
      WHERE s.sold_at >= DATE '2024-01-01' + ${day}
      GROUP BY s.customer_id) c
GROUP BY 1
ORDER BY 1;
