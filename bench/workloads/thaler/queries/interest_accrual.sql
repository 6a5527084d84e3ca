-- A month's interest, under the terms then in force.
-- order: total
-- class: medium
-- weight: 3
-- $month: 0..10
SELECT a.product, extract(year FROM a.opened) AS vintage, count(*) AS accounts, sum(b.amount * t.interest / 12) AS interest
FROM balance b
JOIN account a ON a.branch_id = b.branch_id AND a.account_no = b.account_no
JOIN account_terms t ON t.branch_id = b.branch_id AND t.account_no = b.account_no AND b.month >= t.valid_from AND (t.valid_to IS NULL OR b.month < t.valid_to)
WHERE b.month = DATE '2025-01-01' + ${month} * INTERVAL '1 month' AND coalesce(a.closed, DATE '9999-12-31') > b.month
GROUP BY 1, 2
ORDER BY 1, 2;
