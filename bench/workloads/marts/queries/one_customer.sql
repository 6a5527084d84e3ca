-- One customer's orders, through the same models.
-- order: total
-- class: short
-- weight: 26
-- $n: 100..9000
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
customer_source AS (SELECT * FROM customer_snapshot),
versions AS (
    SELECT version_key, customer_key, lower(email) AS email, coalesce(tier, 'unknown') AS tier, country, manager_id, valid_from, coalesce(valid_to, TIMESTAMP '9999-12-31') AS valid_to
    FROM customer_source),
ranked_versions AS (SELECT versions.*, row_number() OVER (PARTITION BY customer_key ORDER BY valid_from DESC) AS recency FROM versions),
customers AS (SELECT * FROM ranked_versions WHERE recency = 1)
SELECT o.order_key, o.ordered_at, o.source, o.status, o.shipping, c.tier, c.email, m.campaign
FROM orders o JOIN customers c ON c.customer_key = o.customer_key LEFT JOIN campaign m ON m.campaign_id = o.campaign_id
WHERE c.customer_key = md5('c${n}')
ORDER BY 2, 1;
