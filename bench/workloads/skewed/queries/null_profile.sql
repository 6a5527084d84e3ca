-- How much of each column is missing.
-- order: total
-- class: short
-- weight: 10
-- $day: 0..330
SELECT count(*) AS clicks, count(c.account_id) AS accounts, count(c.page) AS pages, count(*) FILTER (WHERE c.campaign IS NULL OR c.campaign = '') AS organic,
       sum(CASE WHEN c.millis IS NULL THEN 1 ELSE 0 END) AS untimed, min(c.page) AS first_page
FROM click c
WHERE c.clicked_at >= DATE '2025-01-01' + ${day} AND c.clicked_at < DATE '2025-01-01' + ${day} + 30;
