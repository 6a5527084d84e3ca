-- The best products, with their descriptions.
-- order: total
-- class: medium
-- weight: 12
-- $department: 0..10
WITH line_source AS (SELECT * FROM order_line),
lines AS (
    SELECT line_id, order_key, product_id, quantity, price * quantity AS gross, coalesce(discount, 0) AS discount, coalesce(tax, 0) AS tax, price * quantity - coalesce(discount, 0) AS net
    FROM line_source),
products AS (
    SELECT p.product_id, p.title, p.grams, coalesce(c.category, 'None') AS category, coalesce(c.department, 'None') AS department, b.brand, b.is_own, s.supplier, sc.region AS supplier_region
    FROM product p LEFT JOIN category c ON c.category_id = p.category_id LEFT JOIN brand b ON b.brand_id = p.brand_id
    LEFT JOIN supplier s ON s.supplier_id = p.supplier_id LEFT JOIN country sc ON sc.country = s.country)
SELECT CAST(p.product_id AS text), p.title, p.category, p.brand, p.supplier, sum(l.net) AS net, sum(l.tax) AS tax, sum(CASE WHEN l.discount > 0 THEN l.quantity ELSE 0 END) AS discounted
FROM lines l LEFT JOIN products p ON p.product_id = l.product_id
WHERE p.department <> 'Department ${department}'
GROUP BY p.product_id, 2, 3, 4, 5
ORDER BY net DESC, 1
LIMIT 100;
