-- Eight months of consignments ranked by their margin in the ledger, in tenths.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..120
SELECT decile, count(*) AS consignments, count(DISTINCT customer_no) AS customers, sum(margin) AS margin, min(margin) AS lowest, sum(weight_kg) AS weight_kg
FROM (SELECT c.customer_no, c.weight_kg, m.margin, ntile(10) OVER (ORDER BY m.margin, c.consignment_id) AS decile
      FROM consignment c
      JOIN (SELECT e.order_ref, sum(-e.amount) AS margin
            FROM ledger_entry e
            JOIN account a ON a.account_no = e.account_no
            WHERE a.kind IN ('income', 'expense')
            GROUP BY e.order_ref) m ON m.order_ref = c.order_ref
      WHERE c.shipped_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 239) r
GROUP BY decile
ORDER BY decile;
