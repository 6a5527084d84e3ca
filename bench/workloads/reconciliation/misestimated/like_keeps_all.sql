-- A long pattern is taken to keep one row in 200, and keeps them all.
-- class: medium
-- weight: 1
SELECT l.charge_code, count(*), sum(c.weight_kg), max(c.customer_no)
FROM invoice_line l
JOIN consignment c ON c.waybill = l.waybill
WHERE 'waybill number ' || c.waybill LIKE 'waybill number WB%'
GROUP BY 1;
