-- Fifteen tables: a month's posted haulage, traced back to the customers who were surcharged for it.
-- order: total
-- class: medium
-- weight: 5
-- $day: 20..330
SELECT n.name AS entity, k.mode, uc.zone AS customer_zone, oc.zone AS from_zone, count(*) AS lines,
       count(DISTINCT coalesce(p.customer_no, u.customer_no)) AS groups, sum(e.amount) AS haulage, sum(l.amount * x.usd) AS surcharges_usd
FROM ledger_entry e
JOIN account a ON a.account_no = e.account_no
JOIN entity n ON n.entity_id = e.entity_id
JOIN carrier_bill b ON b.document_no = e.document_no
JOIN carrier k ON k.carrier_code = b.carrier_code
JOIN consignment c ON c.carrier_code = b.carrier_code AND c.carrier_ref = b.carrier_ref
JOIN depot o ON o.depot_code = c.origin
JOIN country oc ON oc.country_code = o.country_code
JOIN customer u ON u.customer_no = c.customer_no
JOIN country uc ON uc.country_code = u.country_code
LEFT JOIN customer p ON p.customer_no = u.parent_no
JOIN invoice_line l ON l.waybill = c.waybill
JOIN charge_type t ON t.charge_code = l.charge_code
JOIN invoice i ON i.entity_id = l.entity_id AND i.invoice_no = l.invoice_no
JOIN fx_rate x ON x.day = i.invoice_date AND x.currency = i.currency
WHERE a.kind = 'expense' AND t.is_surcharge AND e.posted_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 29
GROUP BY 1, 2, 3, 4
ORDER BY 1, 2, 3, 4;
