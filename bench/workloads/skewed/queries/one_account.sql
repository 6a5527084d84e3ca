-- A look-up that sometimes meets the robot.
-- order: total
-- class: short
-- weight: 14
-- $account: 1..8
SELECT c.click_id, c.page, c.millis
FROM click c
WHERE c.account_id = ${account}
ORDER BY c.millis DESC NULLS LAST, c.click_id
LIMIT 20;
