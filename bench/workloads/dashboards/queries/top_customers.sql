-- The largest customers of a year.
-- order: total
-- class: medium
-- weight: 4
-- $year: 2024..2026
SELECT c.name, c.city, sum(s.price * s.quantity) AS revenue, count(*) AS lines
FROM sale s
JOIN customer c ON c.customer_id = s.customer_id
JOIN day d ON d.day_id = s.day_id
WHERE d.year = ${year}
GROUP BY c.name, c.city
ORDER BY revenue DESC, c.name
LIMIT 25;
