-- Weekday against hour.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..700
SELECT extract(dow FROM s.sold_at) AS weekday, extract(hour FROM s.sold_at) AS hour, count(*) AS lines
FROM sale s
WHERE s.sold_at >= DATE '2024-01-01' + ${day} AND s.sold_at < DATE '2024-01-01' + ${day} + 365 AND s.channel IN ('web', 'app')
GROUP BY 1, 2
ORDER BY 1, 2;
