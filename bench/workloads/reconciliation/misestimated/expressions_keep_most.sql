-- Two equalities on expressions are taken to keep one row in 40,000, and keep a third.
-- class: medium
-- weight: 1
SELECT i.currency, count(*), sum(e.amount)
FROM invoice i
JOIN ledger_entry e ON e.document_no = i.document_no
WHERE sign(e.amount) = 1 AND e.journal_no & 3 = 1
GROUP BY 1;
