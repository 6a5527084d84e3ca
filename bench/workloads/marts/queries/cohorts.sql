-- Customers who return, by the month of their first order.
-- order: total
-- class: medium
-- weight: 8
-- $source: web | app | phone
WITH web_source AS (SELECT * FROM web_order),
web_renamed AS (
    SELECT order_key, customer_key, placed_at AS ordered_at, lower(status) AS status, currency, campaign_id, coalesce(shipping, 0) AS shipping, 'web' AS source
    FROM web_source WHERE NOT coalesce(is_deleted, false)),
app_source AS (SELECT * FROM app_order),
app_renamed AS (
    SELECT order_key, customer_key, created_at AS ordered_at, lower(state) AS status, currency, campaign_id, shipping_cents * 0.01 AS shipping, 'app' AS source FROM app_source),
phone_source AS (SELECT * FROM phone_order),
phone_renamed AS (
    SELECT order_key, customer_key, CAST(taken_on AS timestamp) AS ordered_at, coalesce(status, 'pending') AS status, 'CU0' AS currency, CAST(NULL AS integer) AS campaign_id, 0 AS shipping, 'phone' AS source
    FROM phone_source),
unioned AS (SELECT * FROM web_renamed UNION ALL SELECT * FROM app_renamed UNION ALL SELECT * FROM phone_renamed),
orders AS (SELECT unioned.*, CAST(ordered_at AS date) AS order_day, status = 'completed' AS is_completed FROM unioned),
months AS (SELECT DISTINCT customer_key, CAST(date_trunc('month', ordered_at) AS date) AS month FROM orders WHERE is_completed AND customer_key IS NOT NULL AND source <> '${source}'),
firsts AS (SELECT customer_key, min(month) AS cohort FROM months GROUP BY 1),
ages AS (SELECT m.customer_key, f.cohort, (m.month - f.cohort + 5) / 30 AS age FROM months m JOIN firsts f ON f.customer_key = m.customer_key)
SELECT cohort,
       count(DISTINCT CASE WHEN age = 0 THEN customer_key END) AS month_0,
       count(DISTINCT CASE WHEN age = 1 THEN customer_key END) AS month_1,
       count(DISTINCT CASE WHEN age = 2 THEN customer_key END) AS month_2,
       count(DISTINCT CASE WHEN age = 3 THEN customer_key END) AS month_3,
       count(DISTINCT CASE WHEN age = 4 THEN customer_key END) AS month_4,
       count(DISTINCT CASE WHEN age = 5 THEN customer_key END) AS month_5,
       count(DISTINCT CASE WHEN age = 6 THEN customer_key END) AS month_6,
       count(DISTINCT CASE WHEN age = 7 THEN customer_key END) AS month_7
FROM ages
GROUP BY 1
ORDER BY 1;
