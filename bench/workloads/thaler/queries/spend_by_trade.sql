-- Every posting, with its merchant if it has one: outer joins on mostly null keys.
-- order: total
-- class: heavy
-- weight: 1
-- $month: 0..10
SELECT coalesce(m.trade / 10, 0) AS trade, extract(isodow FROM p.booked_at) AS weekday, count(*) AS postings, sum(p.amount) AS net
FROM posting p
LEFT JOIN card_auth c ON c.auth_id = p.auth_id
LEFT JOIN merchant m ON m.merchant_id = c.merchant_id
WHERE p.booked_at >= DATE '2025-01-01' + ${month} * INTERVAL '1 month'
GROUP BY 1, 2
ORDER BY 1, 2;
