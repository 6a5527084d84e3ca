-- The checks that a modelling tool runs on its keys.
-- order: total
-- class: medium
-- weight: 8
-- $day: 0..600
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
payment_source AS (SELECT * FROM payment),
payments AS (SELECT payment_id, order_key, method, amount, coalesce(fee, 0) AS fee, paid_at FROM payment_source WHERE status = 'success'),
recent AS (SELECT * FROM orders WHERE ordered_at >= DATE '2025-01-01' + ${day} AND ordered_at < DATE '2025-01-01' + ${day} + 180)
SELECT 'repeated' AS failure, count(*) FROM (SELECT order_key FROM recent WHERE order_key IS NOT NULL GROUP BY 1 HAVING count(*) > 1) t
UNION ALL
SELECT 'unpaid', count(*) FROM recent o LEFT JOIN payments y ON y.order_key = o.order_key WHERE y.order_key IS NULL
UNION ALL
SELECT 'unknown status', count(*) FROM (SELECT DISTINCT status FROM recent) t WHERE status NOT IN ('completed', 'pending', 'cancelled')
ORDER BY 1;
