-- The most that each customer ever owed: a running balance over invoices and receipts.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 200..400
SELECT customer_no, currency, count(*) AS movements, max(balance) AS peak, sum(amount) AS closing
FROM (SELECT customer_no, currency, amount, sum(amount) OVER (PARTITION BY customer_no, currency ORDER BY day, side, id) AS balance
      FROM (SELECT customer_no, currency, invoice_date AS day, 1 AS side, invoice_id AS id, total AS amount FROM invoice
            UNION ALL
            SELECT payer_no, currency, value_date, 2, bank_line_id, -amount FROM bank_line) m
      WHERE day <= DATE '2025-01-01' + ${day}) r
GROUP BY customer_no, currency
ORDER BY peak DESC, customer_no, currency
LIMIT 30;
