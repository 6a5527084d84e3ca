-- Clerks who booked both the revenue and the cost of one order.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..120
SELECT sale.posted_by, count(DISTINCT sale.order_ref) AS orders, sum(purchase.amount) AS cost
FROM ledger_entry sale
JOIN ledger_entry purchase ON purchase.order_ref = sale.order_ref AND purchase.posted_by = sale.posted_by
WHERE sale.account_no BETWEEN 4000 AND 4999 AND purchase.account_no = 5000 AND sale.posted_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 239
GROUP BY sale.posted_by
ORDER BY orders DESC, sale.posted_by
LIMIT 20;
