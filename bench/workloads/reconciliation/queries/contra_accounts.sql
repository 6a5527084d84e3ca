-- Which account was credited for each debit, over half a year: the ledger joined to itself.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..180
SELECT debit.account_no AS debited, credit.account_no AS credited, count(*) AS journals,
       count(DISTINCT debit.document_no) AS documents, sum(debit.amount) AS amount, sum(debit.amount + credit.amount) AS difference
FROM ledger_entry debit
JOIN ledger_entry credit ON credit.journal_no = debit.journal_no AND credit.amount < 0
WHERE debit.amount > 0 AND debit.posted_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 179
GROUP BY 1, 2
ORDER BY 1, 2;
