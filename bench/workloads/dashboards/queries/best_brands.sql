-- The three best brands of each country.
-- order: total
-- class: medium
-- weight: 3
-- $day: 0..900
SELECT country, place, brand, revenue
FROM (SELECT t.country, p.brand, sum(s.price) AS revenue, row_number() OVER (PARTITION BY t.country ORDER BY sum(s.price) DESC, p.brand) AS place
      FROM sale s
      JOIN store t ON t.store_id = s.store_id
      JOIN product p ON p.product_id = s.product_id
      WHERE s.sold_at >= DATE '2024-01-01' + ${day} AND s.sold_at < DATE '2024-01-01' + ${day} + 180
      GROUP BY t.country, p.brand) r
WHERE place <= 3
ORDER BY 1, 2;
