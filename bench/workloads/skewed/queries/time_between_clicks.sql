-- A window whose largest partitions are NULL and the robot.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..240
SELECT account_id IS NULL AS is_anonymous, count(*) AS clicks, sum(gap) AS gaps
FROM (SELECT c.account_id, c.click_id - lag(c.click_id) OVER (PARTITION BY c.account_id ORDER BY c.clicked_at, c.click_id) AS gap
      FROM click c
      WHERE c.clicked_at >= DATE '2025-01-01' + ${day} AND c.clicked_at < DATE '2025-01-01' + ${day} + 120) g
GROUP BY 1
ORDER BY 1;
