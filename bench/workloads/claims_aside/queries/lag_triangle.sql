-- Each month of service by how long its claims took to pay, for the reserves.
-- order: total
-- class: medium
-- weight: 3
-- $year: 2023..2025
-- $left_out: laboratory | telehealth | inpatient
SELECT month, setting, sum(CASE WHEN lag = 0 THEN paid ELSE 0 END) AS month_0, sum(CASE WHEN lag = 1 THEN paid ELSE 0 END) AS month_1,
       sum(CASE WHEN lag = 2 THEN paid ELSE 0 END) AS month_2, sum(CASE WHEN lag = 3 THEN paid ELSE 0 END) AS month_3,
       sum(CASE WHEN lag BETWEEN 4 AND 5 THEN paid ELSE 0 END) AS months_4_5, sum(CASE WHEN lag > 5 THEN paid ELSE 0 END) AS later,
       sum(CASE WHEN lag IS NULL THEN billed ELSE 0 END) AS undecided, sum(paid - coalesce(ceded, 0)) AS retained
FROM (SELECT CAST(date_trunc('month', l.served) AS date) AS month, c.setting, l.paid, l.billed, l.ceded,
             (extract(year FROM c.decided) - extract(year FROM l.served)) * 12 + extract(month FROM c.decided) - extract(month FROM l.served) AS lag
      FROM claim_line l JOIN claim c ON c.claim_id = l.claim_id
      WHERE l.served >= DATE '${year}-01-01' AND l.served <= DATE '${year}-12-31' AND c.setting <> '${left_out}') t
GROUP BY ROLLUP (month, setting)
ORDER BY month NULLS LAST, setting NULLS LAST;
