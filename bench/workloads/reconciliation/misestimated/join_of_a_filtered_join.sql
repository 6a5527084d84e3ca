-- One customer is taken to have an even share of the consignments, and has a fifth.
-- class: medium
-- weight: 1
SELECT e.account_no, count(*), sum(e.amount), sum(l.amount)
FROM customer u
JOIN consignment c ON c.customer_no = u.customer_no
JOIN invoice_line l ON l.waybill = c.waybill
JOIN ledger_entry e ON e.order_ref = c.order_ref
WHERE u.customer_no || '/' || u.country_code LIKE 'C1/%' AND length(u.customer_no) = 2
GROUP BY 1;
