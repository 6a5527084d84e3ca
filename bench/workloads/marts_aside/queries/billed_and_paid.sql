-- Orders whose payments differ from their bills.
-- order: total
-- class: heavy
-- weight: 4
-- $slack: 1..50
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
payment_source AS (SELECT * FROM payment),
payments AS (SELECT payment_id, order_key, method, amount, coalesce(fee, 0) AS fee, paid_at FROM payment_source WHERE status = 'success'),
refunds AS (SELECT line_id, sum(amount) AS amount FROM refund GROUP BY 1),
net_lines AS (SELECT l.*, coalesce(r.amount, 0) AS refunded FROM lines l LEFT JOIN refunds r ON r.line_id = l.line_id),
billed AS (SELECT order_key, sum(net + tax - refunded) AS amount FROM net_lines GROUP BY 1),
paid AS (SELECT order_key, sum(amount) AS amount, max(method) AS method FROM payments GROUP BY 1),
compared AS (
    SELECT coalesce(b.order_key, y.order_key) AS order_key, y.method, coalesce(b.amount, 0) - coalesce(y.amount, 0) AS gap FROM billed b FULL JOIN paid y ON y.order_key = b.order_key),
flagged AS (SELECT c.*, CASE WHEN abs(gap) <= ${slack} THEN 'settled' WHEN gap > 0 THEN 'owed' ELSE 'overpaid' END AS outcome FROM compared c)
SELECT o.source, f.method, f.outcome, count(*), sum(f.gap) FROM flagged f LEFT JOIN orders o ON o.order_key = f.order_key GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;
