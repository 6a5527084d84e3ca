-- A quarter's carrier bills that never reached the payables account.
-- order: total
-- class: medium
-- weight: 5
-- $day: 0..270
SELECT count(*) AS bills, sum(amount) AS amount
FROM (SELECT document_no, amount FROM carrier_bill WHERE bill_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 89
      EXCEPT
      SELECT document_no, -amount FROM ledger_entry WHERE account_no = 2100 AND posted_date >= DATE '2025-01-01' + ${day}) missing;
