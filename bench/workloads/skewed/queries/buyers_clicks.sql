-- A join whose keys are hot on both sides, though not the same keys.
-- order: total
-- class: medium
-- weight: 5
-- $day: 0..300
SELECT p.coupon IS NULL AS is_full_price, count(*) AS pairs, sum(c.millis) AS millis
FROM click c
JOIN purchase p ON p.account_id = c.account_id
WHERE c.clicked_at >= DATE '2025-01-01' + ${day} AND c.clicked_at < DATE '2025-01-01' + ${day} + 30 AND p.placed BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 2
GROUP BY 1
ORDER BY 1;
