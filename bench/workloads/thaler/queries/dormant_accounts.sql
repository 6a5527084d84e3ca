-- Open accounts with no posting of their own, and none to them, for a month.
-- order: total
-- class: medium
-- weight: 3
-- $day: 0..330
SELECT a.product, count(*) AS accounts
FROM account a
WHERE a.closed IS NULL
  AND NOT EXISTS (SELECT 1 FROM posting p WHERE p.branch_id = a.branch_id AND p.account_no = a.account_no AND p.booked_at >= DATE '2025-01-01' + ${day} AND p.booked_at < DATE '2025-01-01' + ${day} + 30)
  AND NOT EXISTS (SELECT 1 FROM posting p WHERE p.to_branch_id = a.branch_id AND p.to_account_no = a.account_no AND p.booked_at >= DATE '2025-01-01' + ${day} AND p.booked_at < DATE '2025-01-01' + ${day} + 30)
GROUP BY a.product
ORDER BY a.product;
