-- Sales by team and fiscal period, from a view of which few columns are used.
-- order: total
-- class: medium
-- weight: 10
-- $day: 0..600
-- $tier: gold | silver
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
line_source AS (SELECT * FROM order_line),
lines AS (
    SELECT line_id, order_key, product_id, quantity, price * quantity AS gross, coalesce(discount, 0) AS discount, coalesce(tax, 0) AS tax, price * quantity - coalesce(discount, 0) AS net
    FROM line_source),
customer_source AS (SELECT * FROM customer_snapshot),
versions AS (
    SELECT version_key, customer_key, lower(email) AS email, coalesce(tier, 'unknown') AS tier, country, manager_id, valid_from, coalesce(valid_to, TIMESTAMP '9999-12-31') AS valid_to
    FROM customer_source),
ranked_versions AS (SELECT versions.*, row_number() OVER (PARTITION BY customer_key ORDER BY valid_from DESC) AS recency FROM versions),
customers AS (SELECT * FROM ranked_versions WHERE recency = 1),
products AS (
    SELECT p.product_id, p.title, p.grams, coalesce(c.category, 'None') AS category, coalesce(c.department, 'None') AS department, b.brand, b.is_own, s.supplier, sc.region AS supplier_region
    FROM product p LEFT JOIN category c ON c.category_id = p.category_id LEFT JOIN brand b ON b.brand_id = p.brand_id
    LEFT JOIN supplier s ON s.supplier_id = p.supplier_id LEFT JOIN country sc ON sc.country = s.country)
SELECT g.team, d.fiscal_period, m.medium, count(DISTINCT v.customer_key) AS customers, sum(l.gross) AS gross, sum(CASE WHEN p.is_own THEN l.net ELSE 0 END) AS own_brands,
       sum(CASE WHEN d.is_weekend THEN l.net + l.tax ELSE 0 END) AS at_weekends
FROM lines l
LEFT JOIN orders o ON o.order_key = l.order_key
LEFT JOIN calendar d ON d.day = o.order_day
LEFT JOIN daily_rate x ON x.currency = o.currency AND x.day = o.order_day
LEFT JOIN campaign m ON m.campaign_id = o.campaign_id
LEFT JOIN versions v ON v.customer_key = o.customer_key AND o.ordered_at >= v.valid_from AND o.ordered_at < v.valid_to
LEFT JOIN country c ON c.country = v.country
LEFT JOIN manager g ON g.manager_id = v.manager_id
LEFT JOIN products p ON p.product_id = l.product_id
LEFT JOIN product_cost k ON k.product_id = l.product_id AND o.order_day BETWEEN k.from_day AND k.to_day
LEFT JOIN weight_band w ON p.grams >= w.from_grams AND p.grams < w.to_grams
LEFT JOIN refund r ON r.line_id = l.line_id
WHERE v.tier = '${tier}' AND o.ordered_at >= DATE '2025-01-01' + ${day} AND o.ordered_at < DATE '2025-01-01' + ${day} + 90
GROUP BY 1, 2, 3
ORDER BY 1, 2, 3;
