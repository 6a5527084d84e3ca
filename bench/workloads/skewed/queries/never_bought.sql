-- NOT IN, with NULLs on its left.
-- order: total
-- class: medium
-- weight: 6
-- $day: 0..300
SELECT count(*) AS clicks, count(c.campaign) AS from_campaigns
FROM click c
WHERE c.clicked_at >= DATE '2025-01-01' + ${day} AND c.clicked_at < DATE '2025-01-01' + ${day} + 60
  AND c.account_id NOT IN (SELECT account_id FROM purchase WHERE account_id IS NOT NULL AND amount > 800);
