-- The latest row of each key.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..180
SELECT campaign IS NULL AS is_organic, count(*) AS accounts, sum(millis) AS millis
FROM (SELECT c.campaign, c.millis, row_number() OVER (PARTITION BY c.account_id ORDER BY c.clicked_at DESC, c.click_id) AS recency
      FROM click c
      WHERE c.clicked_at >= DATE '2025-01-01' + ${day} AND c.clicked_at < DATE '2025-01-01' + ${day} + 180) r
WHERE recency = 1
GROUP BY 1
ORDER BY 1;
