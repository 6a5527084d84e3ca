-- A short pattern is taken to keep a fifth of the rows, and keeps one in 2,500.
-- class: medium
-- weight: 1
SELECT i.currency, count(*), sum(e.amount), max(c.waybill)
FROM ledger_entry e
JOIN invoice i ON i.document_no = e.document_no
JOIN consignment c ON c.order_ref = e.order_ref
WHERE e.document_no LIKE '%7777%'
GROUP BY 1;
