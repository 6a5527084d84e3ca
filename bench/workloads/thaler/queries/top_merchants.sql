-- Each district's three best merchants, and their share.
-- order: total
-- class: medium
-- weight: 3
-- $day: 0..330
SELECT district, name, spent, spent / total AS share
FROM (SELECT b.district, m.name, sum(c.amount) AS spent, sum(sum(c.amount)) OVER (PARTITION BY b.district) AS total,
             row_number() OVER (PARTITION BY b.district ORDER BY sum(c.amount) DESC, m.name) AS place
      FROM card_auth c JOIN merchant m ON m.merchant_id = c.merchant_id JOIN branch b ON b.branch_id = c.branch_id
      WHERE c.asked_at >= DATE '2025-01-01' + ${day} AND c.asked_at < DATE '2025-01-01' + ${day} + 60
      GROUP BY b.district, m.name) r
WHERE place <= 3
ORDER BY district, place;
