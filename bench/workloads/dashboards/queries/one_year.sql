-- Tools filter on a part of a date, and not on a range.
-- order: total
-- class: medium
-- weight: 4
-- $year: 2024..2026
SELECT date_trunc('week', s.sold_at) AS week, sum(s.quantity) AS units
FROM sale s
WHERE extract(year FROM s.sold_at) = ${year} AND extract(quarter FROM s.sold_at) = 2
GROUP BY 1
ORDER BY 1;
