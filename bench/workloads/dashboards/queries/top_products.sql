-- The best sellers of one category.
-- order: total
-- class: short
-- weight: 8
-- $day: 0..1000
-- $category: 0..24
SELECT p.name, p.brand, sum(s.quantity) AS units, sum(s.price * s.quantity) AS revenue
FROM sale s
JOIN product p ON p.product_id = s.product_id
WHERE s.sold_at >= DATE '2024-01-01' + ${day} AND s.sold_at < DATE '2024-01-01' + ${day} + 90 AND p.category = 'Category ${category}'
GROUP BY p.name, p.brand
ORDER BY revenue DESC, p.name
LIMIT 10;
