-- A day's page speed, by hour and browser.
-- order: total
-- class: short
-- weight: 15
-- $day: 0..360
SELECT date_trunc('hour', seen_at) AS hour, split_part(browser, '/', 1) AS browser, count(*), avg(load_ms), stddev_samp(load_ms)
FROM page_view
WHERE seen_at >= TIMESTAMP '2025-01-01' + ${day} * INTERVAL '1 day' AND seen_at < TIMESTAMP '2025-01-01' + (${day} + 1) * INTERVAL '1 day'
GROUP BY 1, 2
ORDER BY 1, 2;
