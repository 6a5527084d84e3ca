-- The same amount twice in a day: a grouping that hardly reduces.
-- order: total
-- class: heavy
-- weight: 1
-- $day: 0..330
SELECT channel, count(*) AS cases, sum(amount * (times - 1)) AS excess
FROM (SELECT channel, amount, count(*) AS times
      FROM posting WHERE booked_at >= DATE '2025-01-01' + ${day} AND booked_at < DATE '2025-01-01' + ${day} + 180
      GROUP BY branch_id, account_no, CAST(booked_at AS date), channel, amount HAVING count(*) > 1) d
GROUP BY channel
ORDER BY channel;
