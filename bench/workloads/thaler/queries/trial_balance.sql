-- A month's movements, with every subtotal.
-- order: total
-- class: medium
-- weight: 4
-- $month: 0..10
SELECT b.state, a.product, p.channel, grouping(b.state, a.product, p.channel) AS level, count(*) AS postings, sum(p.amount) AS net
FROM posting p
JOIN account a USING (branch_id, account_no)
JOIN branch b USING (branch_id)
WHERE p.booked_at >= DATE '2025-01-01' + ${month} * INTERVAL '1 month' AND p.booked_at < DATE '2025-02-01' + ${month} * INTERVAL '1 month'
GROUP BY CUBE (b.state, a.product, p.channel)
ORDER BY 4, 1, 2, 3;
