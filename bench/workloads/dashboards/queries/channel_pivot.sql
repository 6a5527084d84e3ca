-- Channels as columns.
-- order: total
-- class: medium
-- weight: 5
-- $year: 2024..2026
SELECT t.country, d.quarter,
       sum(CASE WHEN s.channel = 'store' THEN s.price * s.quantity ELSE 0 END) AS store,
       sum(CASE WHEN s.channel = 'web' THEN s.price * s.quantity ELSE 0 END) AS web,
       sum(CASE WHEN s.channel = 'app' THEN s.price * s.quantity ELSE 0 END) AS app,
       sum(CASE WHEN s.channel = 'phone' THEN s.price * s.quantity ELSE 0 END) AS phone,
       count(CASE WHEN s.status = 'returned' THEN 1 END) AS returns
FROM sale s
JOIN store t ON t.store_id = s.store_id
JOIN day d ON d.day_id = s.day_id
WHERE d.year = ${year}
GROUP BY t.country, d.quarter
ORDER BY 1, 2;
