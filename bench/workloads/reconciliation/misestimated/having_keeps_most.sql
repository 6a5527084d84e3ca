-- An equality between two sums is taken to keep almost no group, and keeps almost all.
-- class: medium
-- weight: 1
SELECT i.currency, count(*), sum(d.debit)
FROM (SELECT document_no, sum(amount) FILTER (WHERE amount > 0) AS debit
      FROM ledger_entry GROUP BY 1
      HAVING sum(amount) FILTER (WHERE amount > 0) = -sum(amount) FILTER (WHERE amount < 0)) d
JOIN invoice i ON i.document_no = d.document_no
JOIN bank_line p ON p.reference = i.document_no
GROUP BY 1;
