-- Tools cast a timestamp in order to compare it with a date.
-- order: total
-- class: short
-- weight: 8
-- $day: 0..1090
SELECT s.channel, count(*) AS lines, sum(s.price) AS price
FROM sale s
WHERE CAST(s.sold_at AS date) = DATE '2024-01-01' + ${day}
GROUP BY 1
ORDER BY 1;
