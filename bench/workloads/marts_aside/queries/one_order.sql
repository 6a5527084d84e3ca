-- One order's lines, through the same models.
-- order: total
-- class: short
-- weight: 26
-- $n: 0..200000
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
products AS (
    SELECT p.product_id, p.title, p.grams, coalesce(c.category, 'None') AS category, coalesce(c.department, 'None') AS department, b.brand, b.is_own, s.supplier, sc.region AS supplier_region
    FROM product p LEFT JOIN category c ON c.category_id = p.category_id LEFT JOIN brand b ON b.brand_id = p.brand_id
    LEFT JOIN supplier s ON s.supplier_id = p.supplier_id LEFT JOIN country sc ON sc.country = s.country)
SELECT CAST(l.line_id AS text), o.source, o.status, p.title, p.brand, l.net, r.reason
FROM orders o LEFT JOIN lines l ON l.order_key = o.order_key LEFT JOIN products p ON p.product_id = l.product_id LEFT JOIN refund r ON r.line_id = l.line_id
WHERE o.order_key = md5('o${n}')
ORDER BY 1, 7;
