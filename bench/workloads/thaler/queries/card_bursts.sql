-- Cards used often within a day: a window framed by time.
-- order: total
-- class: heavy
-- weight: 1
-- $day: 0..330
SELECT least(uses, 10) AS uses, count(*) AS payments, max(spent) AS most
FROM (SELECT count(*) OVER day AS uses, sum(amount) OVER day AS spent
      FROM card_auth WHERE asked_at >= DATE '2025-01-01' + ${day} AND asked_at < DATE '2025-01-01' + ${day} + 180
      WINDOW day AS (PARTITION BY branch_id, account_no ORDER BY asked_at RANGE BETWEEN INTERVAL '1 day' PRECEDING AND CURRENT ROW)) w
GROUP BY 1
ORDER BY 1;
