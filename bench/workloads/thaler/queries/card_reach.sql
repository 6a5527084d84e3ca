-- Several distinct counts at once.
-- order: total
-- class: medium
-- weight: 3
-- $day: 0..330
SELECT m.country, count(DISTINCT c.merchant_id) AS merchants, count(DISTINCT c.account_no * 1000 + c.branch_id) AS accounts,
       count(DISTINCT CAST(c.asked_at AS date)) AS days, count(DISTINCT CASE WHEN c.is_online THEN c.branch_id END) AS online_branches, sum(c.amount) AS spent
FROM card_auth c JOIN merchant m USING (merchant_id)
WHERE c.asked_at >= DATE '2025-01-01' + ${day} AND c.asked_at < DATE '2025-01-01' + ${day} + 90
GROUP BY m.country
ORDER BY m.country;
