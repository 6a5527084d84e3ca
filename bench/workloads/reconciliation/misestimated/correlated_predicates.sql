-- Five tests that say the same thing are taken to be independent.
-- class: medium
-- weight: 1
SELECT c.carrier_code, count(*), sum(e.amount)
FROM consignment c
JOIN ledger_entry e ON e.order_ref = c.order_ref
WHERE e.account_no = 5000 AND e.document_no LIKE 'BILL-%' AND e.document_no < 'C' AND e.journal_no % 4 = 2 AND e.entry_id % 4 = 2
GROUP BY 1;
