-- What one provider was paid in each week of a quarter.
-- order: total
-- class: short
-- weight: 7
-- $provider: 0..999999
-- $day: 0..1000
SELECT CAST(date_trunc('week', c.decided) AS date) AS week, count(DISTINCT c.claim_id) AS claims,
       count(DISTINCT CASE WHEN c.status = 'denied' THEN c.claim_id END) AS denied, sum(l.billed) AS billed, sum(l.allowed) AS allowed, sum(l.paid) AS paid
FROM claim c
JOIN claim_line l ON l.claim_id = c.claim_id
WHERE c.billing_npi = 1003000000 + 37 * (${provider} % (${rows} / 1000))
  AND c.decided >= DATE '2023-01-01' + ${day} AND c.decided < DATE '2023-01-01' + ${day} + 91
GROUP BY 1
ORDER BY 1;
