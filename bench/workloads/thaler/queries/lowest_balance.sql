-- How far each account's running total fell in a quarter.
-- order: total
-- class: heavy
-- weight: 1
-- $day: 0..330
SELECT branch_id % 10 AS desk, count(*) AS accounts, sum(lowest) AS exposure
FROM (SELECT branch_id, account_no, min(running) AS lowest
      FROM (SELECT branch_id, account_no, sum(amount) OVER (PARTITION BY branch_id, account_no ORDER BY booked_at, posting_id) AS running
            FROM posting WHERE booked_at >= DATE '2025-01-01' + ${day} AND booked_at < DATE '2025-01-01' + ${day} + 90) r
      GROUP BY branch_id, account_no) l
WHERE lowest < -2000
GROUP BY 1
ORDER BY 1;
