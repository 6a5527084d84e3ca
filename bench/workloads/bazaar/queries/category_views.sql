-- Views by category: a join on a text key.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..270
SELECT p.category, count(*) AS views, count(DISTINCT v.visit_id) AS visits
FROM page_view v JOIN product p ON p.sku = v.sku
WHERE v.seen_at >= TIMESTAMP '2025-01-01' + ${day} * INTERVAL '1 day' AND v.seen_at < TIMESTAMP '2025-01-01' + (${day} + 90) * INTERVAL '1 day'
GROUP BY p.category
ORDER BY p.category;
