-- Foreign postings at the last rate before each: an as-of join.
-- order: total
-- class: medium
-- weight: 3
-- $month: 0..10
SELECT a.currency, count(*) AS postings,
       sum(p.amount * (SELECT x.euros FROM exchange_rate x WHERE x.currency = a.currency AND x.valid_from <= CAST(p.booked_at AS date) ORDER BY x.valid_from DESC LIMIT 1)) AS euros
FROM posting p JOIN account a ON a.branch_id = p.branch_id AND a.account_no = p.account_no
WHERE a.currency <> 'CU0' AND p.booked_at >= DATE '2025-01-01' + ${month} * INTERVAL '1 month' AND p.booked_at < DATE '2025-02-01' + ${month} * INTERVAL '1 month'
GROUP BY a.currency
ORDER BY a.currency;
