-- For a day's receipts without a reference, the invoices of the same payer and amount.
-- order: total
-- class: short
-- weight: 12
-- $day: 70..360
SELECT b.bank_line_id, b.payer_no, b.amount, count(*) AS candidates, min(i.document_no) AS first_candidate
FROM bank_line b
JOIN invoice i ON i.customer_no = b.payer_no AND i.currency = b.currency AND i.total = b.amount AND i.invoice_date < b.value_date
WHERE b.reference IS NULL AND b.value_date = DATE '2025-01-01' + ${day}
GROUP BY b.bank_line_id, b.payer_no, b.amount
ORDER BY b.amount DESC, b.bank_line_id
LIMIT 40;
