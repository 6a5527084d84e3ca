-- Premium against medical and drug cost, for each market, product and quarter.
-- order: total
-- class: heavy
-- weight: 2
-- $months: 23..35
-- $without: NM | OR | CO | TN
WITH months AS (
    SELECT CAST(DATE '2023-01-01' + CAST(n AS integer) * INTERVAL '1 month' AS date) AS month FROM generate_series(0, ${months}) AS g(n)
), member_months AS (
    SELECT v.member_id, k.month, v.plan_id, v.monthly_premium, v.risk_score
    FROM coverage v
    JOIN months k ON k.month >= v.starts AND k.month <= coalesce(v.ends, DATE '2025-12-31')
    JOIN member m ON m.member_id = v.member_id
    WHERE m.state <> '${without}'
), medical AS (
    SELECT c.member_id, CAST(date_trunc('month', c.served) AS date) AS month, sum(l.paid) AS paid, sum(l.ceded) AS ceded
    FROM claim c JOIN claim_line l ON l.claim_id = c.claim_id
    GROUP BY 1, 2
), drugs AS (
    SELECT member_id, CAST(date_trunc('month', filled) AS date) AS month, sum(greatest(cost - copay, 0)) AS paid FROM pharmacy_fill GROUP BY 1, 2
)
SELECT b.market, b.product, CAST(date_trunc('quarter', x.month) AS date) AS quarter, count(*) AS member_months, count(DISTINCT x.member_id) AS members,
       sum(x.monthly_premium) AS premium, sum(e.paid) AS medical, sum(e.ceded) AS ceded, sum(d.paid) AS pharmacy, avg(x.risk_score) AS risk,
       sum(coalesce(e.paid, 0) + coalesce(d.paid, 0)) / sum(x.monthly_premium) AS loss_ratio
FROM member_months x
JOIN benefit_plan b ON b.plan_id = x.plan_id
LEFT JOIN medical e ON e.member_id = x.member_id AND e.month = x.month
LEFT JOIN drugs d ON d.member_id = x.member_id AND d.month = x.month
GROUP BY 1, 2, 3
ORDER BY 1, 2, 3;
