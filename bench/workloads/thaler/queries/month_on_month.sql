-- Accounts whose spending trebled: one common table, read twice.
-- order: total
-- class: heavy
-- weight: 1
-- $month: 0..10
WITH monthly AS (SELECT branch_id, account_no, date_trunc('month', booked_at) AS month, sum(-amount) AS spent FROM posting WHERE amount < 0 GROUP BY 1, 2, 3)
SELECT b.state, count(*) AS accounts, avg(later.spent / earlier.spent) AS mean_rise
FROM monthly later
JOIN monthly earlier ON earlier.branch_id = later.branch_id AND earlier.account_no = later.account_no AND later.month = earlier.month + INTERVAL '1 month'
JOIN branch b ON b.branch_id = later.branch_id
WHERE later.month = DATE '2025-02-01' + ${month} * INTERVAL '1 month' AND later.spent > 3 * earlier.spent
GROUP BY b.state
ORDER BY b.state;
