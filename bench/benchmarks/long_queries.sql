-- Further questions to the models of the `marts` workload. per_query.py --cases puts these models before each of them.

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
products AS (
    SELECT p.product_id, p.title, p.grams, coalesce(c.category, 'None') AS category, coalesce(c.department, 'None') AS department, b.brand, b.is_own, s.supplier, sc.region AS supplier_region
    FROM product p LEFT JOIN category c ON c.category_id = p.category_id LEFT JOIN brand b ON b.brand_id = p.brand_id
    LEFT JOIN supplier s ON s.supplier_id = p.supplier_id LEFT JOIN country sc ON sc.country = s.country)

-- name: one_order
SELECT order_key, net, by_card, items FROM joined WHERE order_key = md5('o777');

-- name: one_life
SELECT orders, spent, kind FROM labelled WHERE customer_key = md5('c777');

-- name: by_email
SELECT l.orders, l.spent FROM customers c LEFT JOIN labelled l ON l.customer_key=c.customer_key WHERE c.email = 'person.777@mail10.example';

-- name: one_day
SELECT source, count(*), sum(net), sum(by_card) FROM joined WHERE order_day = DATE '2025-05-05' GROUP BY 1;

-- name: latest
SELECT order_key, ordered_at, net, by_card FROM joined ORDER BY ordered_at DESC, order_key LIMIT 50;

-- name: latest_lines
SELECT cast(l.line_id as text), l.net, p.title, o.status, r.reason FROM lines l LEFT JOIN products p USING (product_id) LEFT JOIN orders o USING (order_key) LEFT JOIN refund r USING (line_id) ORDER BY l.net DESC, l.line_id LIMIT 100;

-- name: unused
SELECT p.department, sum(l.net) FROM lines l LEFT JOIN orders o USING (order_key) LEFT JOIN products p USING (product_id) LEFT JOIN refund r USING (line_id) GROUP BY 1;

-- name: unused_distinct
SELECT DISTINCT o.status, o.currency FROM orders o LEFT JOIN lines l USING (order_key) LEFT JOIN campaign m USING (campaign_id);

-- name: unused_small
SELECT o.source, count(*), sum(shipping) FROM orders o LEFT JOIN customers c USING (customer_key) LEFT JOIN campaign m USING (campaign_id) LEFT JOIN calendar d ON d.day=o.order_day GROUP BY 1;

-- name: dedup
SELECT status, count(*), sum(shipping) FROM (SELECT *, row_number() OVER (PARTITION BY order_key ORDER BY ordered_at DESC) n FROM orders) t WHERE n=1 GROUP BY 1;

-- name: scd
SELECT v.tier, v.country, count(*), sum(o.shipping*x.rate) FROM orders o LEFT JOIN versions v ON v.customer_key=o.customer_key AND o.ordered_at>=v.valid_from AND o.ordered_at<v.valid_to LEFT JOIN daily_rate x ON x.currency=o.currency AND x.day=o.order_day GROUP BY 1,2;

-- name: sequence
SELECT least(n,5), count(*), sum(order_day-prev) FROM (SELECT order_day, row_number() OVER w n, lag(order_day) OVER w prev FROM orders WHERE customer_key IS NOT NULL WINDOW w AS (PARTITION BY customer_key ORDER BY ordered_at, order_key)) t GROUP BY 1;

-- name: orphans
SELECT count(*) FROM payments y LEFT JOIN orders o USING (order_key) WHERE o.order_key IS NULL;

-- name: refunds
SELECT p.department, count(*), count(r.refund_id), sum(coalesce(r.amount,0)), sum(l.net) FROM lines l LEFT JOIN refund r USING (line_id) LEFT JOIN products p USING (product_id) GROUP BY 1;

-- name: refund_month
SELECT r.reason, p.department, sum(r.amount), sum(l.net) FROM refund r LEFT JOIN lines l USING (line_id) LEFT JOIN products p USING (product_id) WHERE refunded_at>=DATE '2025-03-01' AND refunded_at<DATE '2025-04-01' GROUP BY 1,2;

-- name: surrogate
SELECT count(DISTINCT md5(coalesce(cast(customer_key AS text),'_null_')||'-'||coalesce(cast(order_day AS text),'_null_'))) FROM orders WHERE ordered_at >= DATE '2025-03-01' AND ordered_at < DATE '2025-06-01';

-- name: periods
SELECT a.source, a.n, b.n FROM (SELECT source, count(*) n FROM orders WHERE ordered_at >= DATE '2025-03-01' AND ordered_at < DATE '2025-06-01' GROUP BY 1) a LEFT JOIN (SELECT source, count(*) n FROM orders WHERE order_day >= DATE '2026-03-01' AND order_day < DATE '2026-06-01' GROUP BY 1) b USING (source);

-- name: twice
SELECT o.order_key, o.shipping, (SELECT max(ordered_at) FROM orders) FROM orders o WHERE customer_key=md5('c777');

-- name: recent
SELECT source, count(*) FROM orders WHERE ordered_at > (SELECT max(ordered_at) FROM orders) - INTERVAL '3 days' GROUP BY 1;

-- name: actives
SELECT date_trunc('month',ordered_at), count(DISTINCT customer_key), count(DISTINCT order_key), count(DISTINCT CASE WHEN is_completed THEN customer_key END), count(DISTINCT CASE WHEN source='app' THEN customer_key END), count(DISTINCT CASE WHEN source='web' THEN order_key END) FROM orders GROUP BY 1;

-- name: cents
SELECT currency, round(sum(shipping_cents/100.0),2), round(avg(shipping_cents/100.0),2) FROM app_order GROUP BY 1;

-- name: ratio
SELECT quantity, round(avg(discount/nullif(gross,0)),4), sum(round(net*0.2,2)) FROM lines GROUP BY 1;

-- name: bands
SELECT w.band, count(*), sum(w.postage*l.quantity) FROM lines l LEFT JOIN products p USING (product_id) LEFT JOIN weight_band w ON p.grams>=w.from_grams AND p.grams<w.to_grams GROUP BY 1;

-- name: rollup
SELECT p.department, p.category, sum(net), sum(CASE WHEN p.is_own THEN net ELSE 0 END), count(*) FROM lines l LEFT JOIN products p USING (product_id) GROUP BY ROLLUP(p.department,p.category);

-- name: paid
SELECT source, count(*), sum(CASE WHEN by_card+by_wallet>net THEN 1 ELSE 0 END) FROM joined WHERE ordered_at >= DATE '2025-03-01' AND ordered_at < DATE '2025-06-01' GROUP BY 1;

-- name: firsts
SELECT o.source, count(*) FILTER (WHERE o.ordered_at=f.fa), count(*) FROM orders o JOIN (SELECT customer_key, min(ordered_at) AS fa FROM orders GROUP BY 1) f USING (customer_key) GROUP BY 1;

-- name: profile
SELECT count(*), count(DISTINCT method), count(DISTINCT status), count(DISTINCT order_key), min(amount), max(amount), min(order_key) FROM payment;

-- name: unique
SELECT count(*) FROM (SELECT line_id FROM order_line GROUP BY 1 HAVING count(*)>1) t;

-- name: campaigns
SELECT m.medium, m.campaign, d.fiscal_year, count(*), sum(shipping) FROM orders o LEFT JOIN campaign m USING (campaign_id) LEFT JOIN calendar d ON d.day=o.order_day WHERE d.fiscal_period=3 GROUP BY 1,2,3;

-- name: methods
SELECT m, count(*) FROM (SELECT order_key, string_agg(method, ',' ORDER BY method) m, max(method) FROM payments WHERE paid_at<DATE '2025-07-01' GROUP BY 1) t GROUP BY 1;

-- name: tier
SELECT c.tier, count(DISTINCT o.customer_key), sum(o.shipping) FROM orders o JOIN customers c USING (customer_key) WHERE c.country='C5' GROUP BY 1;
