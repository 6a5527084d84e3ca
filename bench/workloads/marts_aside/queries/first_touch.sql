-- Orders credited to the campaign of each customer's first, and the gaps between them.
-- order: total
-- class: medium
-- weight: 10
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
known AS (SELECT * FROM orders WHERE customer_key IS NOT NULL AND order_day >= DATE '2025-01-01' + ${day} AND order_day < DATE '2025-01-01' + ${day} + 240),
sequenced AS (
    SELECT known.*, row_number() OVER w AS position, first_value(campaign_id) OVER w AS first_campaign, order_day - lag(order_day) OVER w AS gap
    FROM known WINDOW w AS (PARTITION BY customer_key ORDER BY ordered_at, order_key))
SELECT coalesce(m.medium, 'direct'), least(position, 5), count(*), sum(gap), sum(shipping) FROM sequenced s LEFT JOIN campaign m ON m.campaign_id = s.first_campaign GROUP BY 1, 2 ORDER BY 1, 2;
