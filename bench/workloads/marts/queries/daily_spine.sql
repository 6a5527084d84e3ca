-- Each day and method, with gaps filled and a running total.
-- order: total
-- class: short
-- weight: 8
-- $day: 0..600
WITH payment_source AS (SELECT * FROM payment),
payments AS (SELECT payment_id, order_key, method, amount, coalesce(fee, 0) AS fee, paid_at FROM payment_source WHERE status = 'success'),
spine AS (SELECT d.day, m.method FROM calendar d CROSS JOIN (SELECT DISTINCT method FROM payments) m WHERE d.day >= DATE '2025-01-01' + ${day} AND d.day < DATE '2025-01-01' + ${day} + 60),
daily AS (SELECT CAST(paid_at AS date) AS day, method, sum(amount) AS amount, sum(fee) AS fees FROM payments GROUP BY 1, 2),
filled AS (SELECT s.day, s.method, coalesce(y.amount, 0) AS amount, coalesce(y.fees, 0) AS fees FROM spine s LEFT JOIN daily y ON y.day = s.day AND y.method = s.method)
SELECT day, method, amount, sum(amount - fees) OVER (PARTITION BY method ORDER BY day) FROM filled ORDER BY 1, 2;
