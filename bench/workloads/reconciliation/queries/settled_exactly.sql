-- A quarter's invoices that one receipt settled to the cent.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..270
SELECT currency, count(*) AS invoices, sum(total) AS settled
FROM (SELECT document_no, currency, total FROM invoice
      WHERE invoice_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 89
      INTERSECT
      SELECT upper(trim(reference)), currency, amount FROM bank_line WHERE value_date >= DATE '2025-01-01' + ${day}) s
GROUP BY currency
ORDER BY currency;
