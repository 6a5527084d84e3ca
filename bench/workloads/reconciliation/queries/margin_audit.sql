-- Fifteen tables: a month's freight revenue as posted, against its cost and its receipts.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..330
SELECT n.name AS entity, oc.zone AS from_zone, dc.zone AS to_zone, k.mode, count(*) AS lines,
       sum(-e.amount * x.usd) AS revenue_usd, sum(b.amount) AS cost,
       count(p.bank_line_id) AS receipts, count(*) FILTER (WHERE p.value_date > i.invoice_date + u.terms_days) AS late_receipts
FROM consignment c
JOIN customer u ON u.customer_no = c.customer_no
JOIN depot o ON o.depot_code = c.origin
JOIN country oc ON oc.country_code = o.country_code
JOIN depot d ON d.depot_code = c.destination
JOIN country dc ON dc.country_code = d.country_code
JOIN carrier k ON k.carrier_code = c.carrier_code
JOIN carrier_bill b ON b.carrier_code = c.carrier_code AND b.carrier_ref = c.carrier_ref
JOIN invoice_line l ON l.waybill = c.waybill
JOIN charge_type t ON t.charge_code = l.charge_code
JOIN invoice i ON i.entity_id = l.entity_id AND i.invoice_no = l.invoice_no
JOIN entity n ON n.entity_id = i.entity_id
JOIN fx_rate x ON x.day = i.invoice_date AND x.currency = i.currency
JOIN ledger_entry e ON e.document_no = i.document_no AND e.account_no = t.account_no
LEFT JOIN bank_line p ON p.reference = i.document_no
WHERE c.shipped_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 29
  AND NOT t.is_surcharge
GROUP BY 1, 2, 3, 4
ORDER BY 1, 2, 3, 4;
