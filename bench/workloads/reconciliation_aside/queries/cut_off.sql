-- Revenue invoiced by a closing date for freight that was delivered after it, or never.
-- order: total
-- class: medium
-- weight: 5
-- $day: 30..330
SELECT n.name, i.currency, count(DISTINCT i.document_no) AS invoices, sum(l.amount) AS to_defer
FROM invoice i
JOIN entity n ON n.entity_id = i.entity_id
JOIN invoice_line l ON l.entity_id = i.entity_id AND l.invoice_no = i.invoice_no
JOIN consignment c ON c.waybill = l.waybill
WHERE i.invoice_date <= DATE '2025-01-01' + ${day} AND (c.delivered_date IS NULL OR c.delivered_date > DATE '2025-01-01' + ${day})
GROUP BY n.name, i.currency
ORDER BY n.name, i.currency;
