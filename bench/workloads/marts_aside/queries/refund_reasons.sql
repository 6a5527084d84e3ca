-- Refunds by supplier and reason.
-- order: total
-- class: medium
-- weight: 12
-- $day: 0..600
WITH line_source AS (SELECT * FROM order_line),
lines AS (
    SELECT line_id, order_key, product_id, quantity, price * quantity AS gross, coalesce(discount, 0) AS discount, coalesce(tax, 0) AS tax, price * quantity - coalesce(discount, 0) AS net
    FROM line_source),
products AS (
    SELECT p.product_id, p.title, p.grams, coalesce(c.category, 'None') AS category, coalesce(c.department, 'None') AS department, b.brand, b.is_own, s.supplier, sc.region AS supplier_region
    FROM product p LEFT JOIN category c ON c.category_id = p.category_id LEFT JOIN brand b ON b.brand_id = p.brand_id
    LEFT JOIN supplier s ON s.supplier_id = p.supplier_id LEFT JOIN country sc ON sc.country = s.country)
SELECT p.supplier, p.supplier_region, count(DISTINCT l.order_key) AS orders, count(DISTINCT l.product_id) AS products, sum(r.amount) AS refunded,
       sum(CASE WHEN coalesce(r.reason, 'none') = 'damaged' THEN least(r.amount, l.net) ELSE 0 END),
       sum(CASE WHEN coalesce(r.reason, 'none') = 'late' THEN least(r.amount, l.net) ELSE 0 END),
       sum(CASE WHEN coalesce(r.reason, 'none') = 'wrong size' THEN least(r.amount, l.net) ELSE 0 END),
       sum(CASE WHEN coalesce(r.reason, 'none') = 'none' THEN least(r.amount, l.net) ELSE 0 END)
FROM refund r LEFT JOIN lines l ON l.line_id = r.line_id LEFT JOIN products p ON p.product_id = l.product_id
WHERE r.refunded_at >= DATE '2025-01-01' + ${day} AND r.refunded_at < DATE '2025-01-01' + ${day} + 120
GROUP BY 1, 2
ORDER BY refunded DESC, 1
LIMIT 50;
