-- One customer's invoices of a quarter, and what was paid on each.
-- order: total
-- class: short
-- weight: 10
-- $customer: 2..200
-- $day: 0..270
SELECT i.document_no, i.invoice_date, i.currency, i.total, coalesce(sum(b.amount), 0) AS paid
FROM invoice i
LEFT JOIN bank_line b ON b.reference = i.document_no
WHERE i.customer_no = 'C${customer}' AND i.invoice_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 89
GROUP BY i.document_no, i.invoice_date, i.currency, i.total
ORDER BY i.invoice_date, i.document_no;
