-- Exact percentiles for each browser.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..180
SELECT browser, percentile_cont(0.5) WITHIN GROUP (ORDER BY load_ms) AS p50, percentile_cont(0.95) WITHIN GROUP (ORDER BY load_ms) AS p95
FROM page_view
WHERE seen_at >= TIMESTAMP '2025-01-01' + ${day} * INTERVAL '1 day' AND seen_at < TIMESTAMP '2025-01-01' + (${day} + 180) * INTERVAL '1 day'
GROUP BY browser
ORDER BY browser;
