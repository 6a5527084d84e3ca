-- The median invoice and the median wait for it, in each currency.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..90
SELECT i.currency, count(*) AS receipts, count(DISTINCT i.customer_no) AS customers,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY CAST(i.total AS double precision)) AS median_total,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY CAST(b.value_date - i.invoice_date AS double precision)) AS median_days
FROM invoice i
JOIN bank_line b ON upper(trim(b.reference)) = i.document_no
WHERE i.invoice_date >= DATE '2025-01-01' + ${day}
GROUP BY i.currency
ORDER BY i.currency;
