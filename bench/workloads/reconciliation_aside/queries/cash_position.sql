-- A week's receipts in dollars, by the payer's zone.
-- order: total
-- class: short
-- weight: 12
-- $day: 20..360
SELECT k.zone, b.currency, count(*) AS receipts, sum(b.amount * x.usd) AS usd
FROM bank_line b
JOIN customer u ON u.customer_no = b.payer_no
JOIN country k ON k.country_code = u.country_code
JOIN fx_rate x ON x.day = b.value_date AND x.currency = b.currency
WHERE b.value_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 6
GROUP BY k.zone, b.currency
ORDER BY k.zone, b.currency;
