-- One card payment, by a key that no table lies on.
-- class: short
-- weight: 10
-- $pick: 0..999999
SELECT p.posting_id, p.amount, c.asked_at, m.name
FROM card_auth c
JOIN merchant m ON m.merchant_id = c.merchant_id
LEFT JOIN posting p ON p.auth_id = c.auth_id
WHERE c.auth_id = 17 * (1 + CAST(${pick} AS bigint) * (${rows} / 3) / 1000000);
