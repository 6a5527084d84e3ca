-- What was billed for a fortnight's freight from one depot.
-- order: total
-- class: short
-- weight: 12
-- $depot: 100..400
-- $day: 0..340
SELECT l.charge_code, count(*) AS lines, count(DISTINCT c.customer_no) AS customers, sum(l.amount) AS billed
FROM consignment c
JOIN invoice_line l ON l.waybill = c.waybill
WHERE c.origin = 'D${depot}' AND c.shipped_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 13
GROUP BY l.charge_code
ORDER BY l.charge_code;
