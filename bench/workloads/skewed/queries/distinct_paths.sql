-- DISTINCT over nullable columns, with a few very frequent rows.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..180
SELECT count(*) AS paths, count(account_id) AS known
FROM (SELECT DISTINCT c.account_id, c.page, c.campaign FROM click c WHERE c.clicked_at >= DATE '2025-01-01' + ${day} AND c.clicked_at < DATE '2025-01-01' + ${day} + 180) d;
