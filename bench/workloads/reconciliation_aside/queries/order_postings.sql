-- Every posting for one consignment's order.
-- order: total
-- class: short
-- weight: 12
-- $n: 1..100000000
SELECT e.journal_no, a.name, e.document_no, e.posted_date, e.amount
FROM consignment c
JOIN ledger_entry e ON e.order_ref = c.order_ref
JOIN account a ON a.account_no = e.account_no
WHERE c.consignment_id = 1 + ${n} % (${rows} / 6)
ORDER BY e.entry_id;
