-- Three dozen measures of orders by month.
-- order: total
-- class: short
-- weight: 22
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
orders AS (SELECT unioned.*, CAST(ordered_at AS date) AS order_day, status = 'completed' AS is_completed FROM unioned)
SELECT CAST(date_trunc('month', ordered_at) AS date) AS month,
       sum(CASE WHEN source = 'web' AND status = 'completed' THEN 1 ELSE 0 END) AS web_completed_orders,
       coalesce(sum(CASE WHEN source = 'web' AND status = 'completed' THEN shipping ELSE 0 END), 0) AS web_completed_shipping,
       count(CASE WHEN source = 'web' AND status = 'completed' THEN campaign_id END) AS web_completed_promoted,
       sum(CASE WHEN source = 'web' AND status = 'pending' THEN 1 ELSE 0 END) AS web_pending_orders,
       coalesce(sum(CASE WHEN source = 'web' AND status = 'pending' THEN shipping ELSE 0 END), 0) AS web_pending_shipping,
       count(CASE WHEN source = 'web' AND status = 'pending' THEN campaign_id END) AS web_pending_promoted,
       sum(CASE WHEN source = 'web' AND status = 'cancelled' THEN 1 ELSE 0 END) AS web_cancelled_orders,
       coalesce(sum(CASE WHEN source = 'web' AND status = 'cancelled' THEN shipping ELSE 0 END), 0) AS web_cancelled_shipping,
       count(CASE WHEN source = 'web' AND status = 'cancelled' THEN campaign_id END) AS web_cancelled_promoted,
       sum(CASE WHEN source = 'web' AND status = 'returned' THEN 1 ELSE 0 END) AS web_returned_orders,
       coalesce(sum(CASE WHEN source = 'web' AND status = 'returned' THEN shipping ELSE 0 END), 0) AS web_returned_shipping,
       count(CASE WHEN source = 'web' AND status = 'returned' THEN campaign_id END) AS web_returned_promoted,
       sum(CASE WHEN source = 'app' AND status = 'completed' THEN 1 ELSE 0 END) AS app_completed_orders,
       coalesce(sum(CASE WHEN source = 'app' AND status = 'completed' THEN shipping ELSE 0 END), 0) AS app_completed_shipping,
       count(CASE WHEN source = 'app' AND status = 'completed' THEN campaign_id END) AS app_completed_promoted,
       sum(CASE WHEN source = 'app' AND status = 'pending' THEN 1 ELSE 0 END) AS app_pending_orders,
       coalesce(sum(CASE WHEN source = 'app' AND status = 'pending' THEN shipping ELSE 0 END), 0) AS app_pending_shipping,
       count(CASE WHEN source = 'app' AND status = 'pending' THEN campaign_id END) AS app_pending_promoted,
       sum(CASE WHEN source = 'app' AND status = 'cancelled' THEN 1 ELSE 0 END) AS app_cancelled_orders,
       coalesce(sum(CASE WHEN source = 'app' AND status = 'cancelled' THEN shipping ELSE 0 END), 0) AS app_cancelled_shipping,
       count(CASE WHEN source = 'app' AND status = 'cancelled' THEN campaign_id END) AS app_cancelled_promoted,
       sum(CASE WHEN source = 'app' AND status = 'returned' THEN 1 ELSE 0 END) AS app_returned_orders,
       coalesce(sum(CASE WHEN source = 'app' AND status = 'returned' THEN shipping ELSE 0 END), 0) AS app_returned_shipping,
       count(CASE WHEN source = 'app' AND status = 'returned' THEN campaign_id END) AS app_returned_promoted,
       sum(CASE WHEN source = 'phone' AND status = 'completed' THEN 1 ELSE 0 END) AS phone_completed_orders,
       coalesce(sum(CASE WHEN source = 'phone' AND status = 'completed' THEN shipping ELSE 0 END), 0) AS phone_completed_shipping,
       count(CASE WHEN source = 'phone' AND status = 'completed' THEN campaign_id END) AS phone_completed_promoted,
       sum(CASE WHEN source = 'phone' AND status = 'pending' THEN 1 ELSE 0 END) AS phone_pending_orders,
       coalesce(sum(CASE WHEN source = 'phone' AND status = 'pending' THEN shipping ELSE 0 END), 0) AS phone_pending_shipping,
       count(CASE WHEN source = 'phone' AND status = 'pending' THEN campaign_id END) AS phone_pending_promoted,
       sum(CASE WHEN source = 'phone' AND status = 'cancelled' THEN 1 ELSE 0 END) AS phone_cancelled_orders,
       coalesce(sum(CASE WHEN source = 'phone' AND status = 'cancelled' THEN shipping ELSE 0 END), 0) AS phone_cancelled_shipping,
       count(CASE WHEN source = 'phone' AND status = 'cancelled' THEN campaign_id END) AS phone_cancelled_promoted,
       sum(CASE WHEN source = 'phone' AND status = 'returned' THEN 1 ELSE 0 END) AS phone_returned_orders,
       coalesce(sum(CASE WHEN source = 'phone' AND status = 'returned' THEN shipping ELSE 0 END), 0) AS phone_returned_shipping,
       count(CASE WHEN source = 'phone' AND status = 'returned' THEN campaign_id END) AS phone_returned_promoted
FROM orders
WHERE ordered_at >= DATE '2025-01-01' + ${day} AND ordered_at < DATE '2025-01-01' + ${day} + 120
GROUP BY 1
ORDER BY 1;
