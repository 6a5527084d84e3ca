-- A comparison of two columns is taken to keep a third of the rows, and keeps one in 600.
-- class: medium
-- weight: 1
SELECT i.currency, count(*), sum(l.amount), sum(e.amount)
FROM consignment c
JOIN invoice_line l ON l.waybill = c.waybill
JOIN invoice i ON i.entity_id = l.entity_id AND i.invoice_no = l.invoice_no
JOIN ledger_entry e ON e.document_no = i.document_no
WHERE c.origin >= c.destination AND c.origin <= c.destination
GROUP BY 1;
