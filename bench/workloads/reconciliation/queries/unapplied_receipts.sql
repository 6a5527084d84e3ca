-- A day's receipts that name no invoice.
-- order: total
-- class: short
-- weight: 10
-- $day: 30..360
SELECT b.currency, count(*) AS receipts, count(DISTINCT b.payer_no) AS payers, sum(b.amount) AS amount
FROM bank_line b
WHERE b.value_date = DATE '2025-01-01' + ${day}
  AND NOT EXISTS (SELECT 1 FROM invoice i WHERE i.document_no = b.reference)
GROUP BY b.currency
ORDER BY b.currency;
