-- A correlated aggregate over a skewed key.
-- order: total
-- class: medium
-- weight: 4
-- $amount: 1..300
SELECT p.coupon = 'WELCOME' AS is_welcome, count(*) AS orders
FROM purchase p
WHERE p.amount > ${amount} + (SELECT max(q.amount) - 400 FROM purchase q WHERE q.account_id = p.account_id)
GROUP BY 1
ORDER BY 1;
