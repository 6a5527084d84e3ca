-- An auditor's sample: one clerk's largest payables of a week, with the bills behind them.
-- order: total
-- class: short
-- weight: 12
-- $clerk: 1..400
-- $day: 10..350
SELECT e.journal_no, e.amount, b.carrier_code, b.carrier_ref, b.bill_date
FROM ledger_entry e
JOIN carrier_bill b ON b.document_no = e.document_no
WHERE e.posted_by = ${clerk} AND e.account_no = 2100 AND e.posted_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 6
ORDER BY e.amount, e.entry_id
LIMIT 25;
