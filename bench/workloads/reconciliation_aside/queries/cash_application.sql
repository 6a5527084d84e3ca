-- Two months' invoices against two months' receipts.
-- order: total
-- class: medium
-- weight: 5
-- $day: 0..300
SELECT coalesce(i.currency, r.currency) AS currency,
       CASE WHEN i.document_no IS NULL THEN 'other receipt' WHEN r.paid IS NULL THEN 'open' WHEN r.paid < i.total THEN 'short' ELSE 'cleared' END AS status,
       count(*) AS items, sum(i.total) AS invoiced, sum(r.paid) AS received
FROM (SELECT * FROM invoice WHERE invoice_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 59) i
FULL JOIN (SELECT upper(trim(reference)) AS document_no, currency, sum(amount) AS paid
           FROM bank_line
           WHERE value_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 59
           GROUP BY 1, 2) r ON r.document_no = i.document_no AND r.currency = i.currency
GROUP BY 1, 2
ORDER BY 1, 2;
