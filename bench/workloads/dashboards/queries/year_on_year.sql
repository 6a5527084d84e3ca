-- Each category against the year before.
-- order: total
-- class: medium
-- weight: 4
-- $year: 2025..2026
WITH yearly AS (
    SELECT p.category, extract(year FROM s.sold_at) AS year, sum(s.price * s.quantity) AS revenue
    FROM sale s
    JOIN product p ON p.product_id = s.product_id
    GROUP BY 1, 2
)
SELECT a.category, a.revenue, a.revenue - b.revenue AS growth
FROM yearly a
LEFT JOIN yearly b ON b.category = a.category AND b.year = a.year - 1
WHERE a.year = ${year}
ORDER BY 1;
