-- Percentiles of one huge group and many small ones, mostly over equal values.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..180
SELECT nullif(c.campaign, '') AS campaign, percentile_cont(0.9) WITHIN GROUP (ORDER BY c.millis) AS slow, count(c.millis) AS timed
FROM click c
WHERE c.clicked_at >= DATE '2025-01-01' + ${day} AND c.clicked_at < DATE '2025-01-01' + ${day} + 180
GROUP BY 1
ORDER BY 1;
