-- How many of each month's new buyers bought again.
-- order: total
-- class: medium
-- weight: 4
-- $paid: 1..100
WITH months AS (SELECT DISTINCT customer_id, date_trunc('month', ordered_at) AS month FROM order_line WHERE paid > ${paid})
SELECT f.first_month, m.month, count(*) AS buyers
FROM months m JOIN (SELECT customer_id, min(month) AS first_month FROM months GROUP BY customer_id) f USING (customer_id)
GROUP BY 1, 2
ORDER BY 1, 2;
