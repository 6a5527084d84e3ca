-- Subtotals in every direction.
-- order: total
-- class: medium
-- weight: 4
-- $year: 2024..2026
-- $quarter: 1..4
SELECT p.category, t.format, s.channel, sum(s.quantity * (s.price * (1 - s.discount) - p.unit_cost)) AS margin
FROM sale s
JOIN product p ON p.product_id = s.product_id
JOIN store t ON t.store_id = s.store_id
JOIN day d ON d.day_id = s.day_id
WHERE d.year = ${year} AND d.quarter = ${quarter}
GROUP BY CUBE (p.category, t.format, s.channel)
ORDER BY 1, 2, 3;
