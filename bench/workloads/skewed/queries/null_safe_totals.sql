-- Two groupings joined so that NULL matches NULL.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..270
SELECT count(*) AS accounts, sum(k.clicks) AS clicks, sum(b.spent) AS spent
FROM (SELECT c.account_id, count(*) AS clicks FROM click c WHERE c.clicked_at >= DATE '2025-01-01' + ${day} AND c.clicked_at < DATE '2025-01-01' + ${day} + 90 GROUP BY 1) k
JOIN (SELECT account_id, sum(amount) AS spent FROM purchase GROUP BY 1) b ON b.account_id IS NOT DISTINCT FROM k.account_id;
