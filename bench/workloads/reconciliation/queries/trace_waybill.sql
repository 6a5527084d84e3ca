-- One waybill, from the consignment through its invoice to the bank.
-- order: total
-- class: short
-- weight: 10
-- $n: 1..100000000
SELECT c.waybill, c.customer_no, l.charge_code, l.amount, i.document_no, b.value_date, b.amount AS received
FROM consignment c
LEFT JOIN invoice_line l ON l.waybill = c.waybill
LEFT JOIN invoice i ON i.entity_id = l.entity_id AND i.invoice_no = l.invoice_no
LEFT JOIN bank_line b ON b.reference = i.document_no
WHERE c.waybill = 'WB' || (10000000000 + CAST(1 + ${n} % (${rows} / 6) AS bigint) * 950706376 % 2147483647)
ORDER BY l.line_id, b.bank_line_id;
