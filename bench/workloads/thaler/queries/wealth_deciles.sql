-- Customers' wealth in tenths, joint accounts counted for both.
-- order: total
-- class: medium
-- weight: 2
-- $month: 0..10
SELECT tenth, count(*) AS parties, min(wealth) AS least, max(wealth) AS most
FROM (SELECT wealth, ntile(10) OVER (ORDER BY wealth, party_id) AS tenth
      FROM (SELECT h.party_id, sum(b.amount) AS wealth
            FROM party h
            JOIN account a ON h.party_id IN (a.holder_id, a.partner_id)
            JOIN balance b ON b.branch_id = a.branch_id AND b.account_no = a.account_no
            WHERE b.month = DATE '2025-01-01' + ${month} * INTERVAL '1 month' AND a.branch_id <= 10
            GROUP BY h.party_id) w) t
GROUP BY tenth
ORDER BY tenth;
