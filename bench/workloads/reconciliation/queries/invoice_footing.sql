-- A quarter's invoices whose lines do not add up to the total.
-- order: total
-- class: medium
-- weight: 5
-- $day: 0..270
SELECT i.entity_id, count(*) AS invoices, sum(i.total - l.amount) AS difference
FROM invoice i
JOIN (SELECT entity_id, invoice_no, sum(amount) AS amount FROM invoice_line GROUP BY entity_id, invoice_no) l
  ON l.entity_id = i.entity_id AND l.invoice_no = i.invoice_no
WHERE i.invoice_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 89
  AND i.total <> l.amount
GROUP BY i.entity_id
ORDER BY i.entity_id;
