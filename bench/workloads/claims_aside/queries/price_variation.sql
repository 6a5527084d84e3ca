-- How far the price of each common service varies, and what capping it at the median would save.
-- order: total
-- class: heavy
-- weight: 2
-- $least: 5..30
-- $day: 0..365
WITH priced AS (
    SELECT l.service_code, p.state, p.npi, l.allowed
    FROM claim_line l JOIN claim c ON c.claim_id = l.claim_id JOIN provider p ON p.npi = c.billing_npi
    WHERE c.status = 'paid' AND l.units = 1 AND coalesce(l.modifier, '') NOT IN ('26', 'TC') AND l.served >= DATE '2023-01-01' + ${day}
), benchmarks AS (
    SELECT service_code, state, count(DISTINCT npi) AS providers, percentile_disc(0.5) WITHIN GROUP (ORDER BY allowed) AS median,
           percentile_disc(0.75) WITHIN GROUP (ORDER BY allowed) AS upper_quartile, stddev_samp(allowed::float8) AS spread
    FROM priced
    GROUP BY service_code, state
    HAVING count(*) >= ${least}
)
SELECT b.service_code, s.description, b.state, b.providers, b.median, b.upper_quartile, b.spread, count(*) AS lines_above, sum(x.allowed - b.median) AS saving
FROM priced x
JOIN benchmarks b ON b.service_code = x.service_code AND b.state = x.state
JOIN service s ON s.service_code = b.service_code
WHERE x.allowed > b.median
GROUP BY 1, 2, 3, 4, 5, 6, 7
ORDER BY saving DESC, b.service_code, b.state
LIMIT 200;
