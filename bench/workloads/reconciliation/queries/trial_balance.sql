-- One entity's debits and credits for a month.
-- order: total
-- class: short
-- weight: 10
-- $entity: 1..12
-- $day: 0..330
SELECT a.account_no, a.name, sum(e.amount) FILTER (WHERE e.amount > 0) AS debits, sum(-e.amount) FILTER (WHERE e.amount < 0) AS credits
FROM ledger_entry e
JOIN account a ON a.account_no = e.account_no
WHERE e.entity_id = ${entity} AND e.posted_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 29
GROUP BY a.account_no, a.name
ORDER BY a.account_no;
