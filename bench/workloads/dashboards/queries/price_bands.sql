-- A histogram.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..700
SELECT CASE WHEN s.price < 10 THEN 'under 10' WHEN s.price < 50 THEN '10 to 50' WHEN s.price < 150 THEN '50 to 150' ELSE 'over 150' END AS band,
       floor(s.rating) AS stars, count(*) AS lines, avg(s.quantity) AS quantity
FROM sale s
WHERE s.sold_at >= DATE '2024-01-01' + ${day} AND s.sold_at < DATE '2024-01-01' + ${day} + 365
GROUP BY 1, 2
ORDER BY 1, 2;
