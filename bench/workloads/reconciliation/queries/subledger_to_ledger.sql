-- The year's invoices against the receivables account, document by document.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 300..380
SELECT coalesce(i.entity_id, g.entity_id) AS entity_id,
       CASE WHEN g.document_no IS NULL THEN 'not posted' WHEN i.document_no IS NULL THEN 'no invoice' WHEN i.total <> g.amount THEN 'differs' ELSE 'agrees' END AS status,
       count(*) AS documents, sum(coalesce(i.total, 0) - coalesce(g.amount, 0)) AS difference
FROM (SELECT * FROM invoice WHERE invoice_date <= DATE '2025-01-01' + ${day}) i
FULL JOIN (SELECT entity_id, document_no, sum(amount) AS amount
           FROM ledger_entry
           WHERE account_no = 1200 AND posted_date <= DATE '2025-01-01' + ${day}
           GROUP BY entity_id, document_no) g ON g.document_no = i.document_no
GROUP BY 1, 2
ORDER BY 1, 2;
