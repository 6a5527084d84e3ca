-- A week's postings to the suspense account, and whose freight they were.
-- order: total
-- class: short
-- weight: 10
-- $day: 0..350
SELECT u.sector, count(*) AS items, sum(e.amount) AS amount
FROM ledger_entry e
JOIN consignment c ON c.order_ref = e.order_ref
JOIN customer u ON u.customer_no = c.customer_no
WHERE e.account_no = 9999 AND e.posted_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 6
GROUP BY u.sector
ORDER BY u.sector;
