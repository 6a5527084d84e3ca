-- Each customer's life, in a chain of models, and then by tier.
-- order: total
-- class: heavy
-- weight: 4
-- $least: 1..4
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
customer_source AS (SELECT * FROM customer_snapshot),
versions AS (
    SELECT version_key, customer_key, lower(email) AS email, coalesce(tier, 'unknown') AS tier, country, manager_id, valid_from, coalesce(valid_to, TIMESTAMP '9999-12-31') AS valid_to
    FROM customer_source),
ranked_versions AS (SELECT versions.*, row_number() OVER (PARTITION BY customer_key ORDER BY valid_from DESC) AS recency FROM versions),
customers AS (SELECT * FROM ranked_versions WHERE recency = 1),
order_totals AS (SELECT order_key, sum(gross) AS gross, sum(net) AS net, sum(tax) AS tax, sum(quantity) AS items FROM lines GROUP BY 1),
order_payments AS (
    SELECT order_key, sum(CASE WHEN method = 'card' THEN amount ELSE 0 END) AS by_card, sum(CASE WHEN method = 'wallet' THEN amount ELSE 0 END) AS by_wallet, sum(CASE WHEN method = 'transfer' THEN amount ELSE 0 END) AS by_transfer, sum(CASE WHEN method = 'voucher' THEN amount ELSE 0 END) AS by_voucher, sum(fee) AS fees
    FROM payments GROUP BY 1),
joined AS (
    SELECT o.*, t.gross, t.net, t.tax, t.items, coalesce(y.by_card, 0) AS by_card, coalesce(y.by_wallet, 0) AS by_wallet, coalesce(y.by_transfer, 0) AS by_transfer, coalesce(y.by_voucher, 0) AS by_voucher, coalesce(y.fees, 0) AS fees
    FROM orders o LEFT JOIN order_totals t ON t.order_key = o.order_key LEFT JOIN order_payments y ON y.order_key = o.order_key),
kept AS (SELECT * FROM joined WHERE status <> 'cancelled' AND customer_key IS NOT NULL),
lives AS (
    SELECT customer_key, min(order_day) AS first_day, max(order_day) AS last_day, count(*) AS orders, sum(net + tax + shipping) AS spent, sum(by_card) AS by_card, sum(by_wallet + by_voucher) AS by_other, sum(fees) AS fees
    FROM kept GROUP BY 1),
labelled AS (SELECT lives.*, CASE WHEN orders >= 25 THEN 'loyal' WHEN last_day - first_day > 600 THEN 'lasting' ELSE 'occasional' END AS kind FROM lives),
final AS (SELECT c.*, coalesce(l.orders, 0) AS orders, coalesce(l.spent, 0) AS spent, l.by_card, l.by_other, l.fees, l.kind FROM customers c LEFT JOIN labelled l ON l.customer_key = c.customer_key)
SELECT tier, kind, count(*), sum(orders), sum(spent), sum(by_card), sum(by_other), sum(fees) FROM final WHERE orders >= ${least} GROUP BY 1, 2 ORDER BY 1, 2;
