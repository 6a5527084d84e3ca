-- Most rows have the same pair of computed keys.
-- class: medium
-- weight: 1
SELECT count(*), count(i.total), sum(i.total), max(e.document_no)
FROM (SELECT CASE WHEN account_no = 4000 THEN entity_id ELSE 1 END AS entity_id,
             CASE WHEN account_no = 4000 THEN journal_no ELSE 62089911 END AS invoice_no, document_no
      FROM ledger_entry) e
LEFT JOIN invoice i ON i.entity_id = e.entity_id AND i.invoice_no = e.invoice_no;
