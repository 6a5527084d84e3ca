-- How many documents, accounts and clerks it takes to book an order: distinct counts in millions of groups.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 240..380
SELECT documents, accounts, clerks, count(*) AS orders, sum(debits) AS debits
FROM (SELECT order_ref, count(DISTINCT document_no) AS documents, count(DISTINCT account_no) AS accounts, count(DISTINCT posted_by) AS clerks,
             sum(amount) FILTER (WHERE amount > 0) AS debits
      FROM ledger_entry
      WHERE order_ref IS NOT NULL AND posted_date <= DATE '2025-01-01' + ${day}
      GROUP BY order_ref) o
GROUP BY documents, accounts, clerks
ORDER BY documents, accounts, clerks;
