-- Waybills that carry the same charge twice.
-- order: total
-- class: medium
-- weight: 5
-- $day: 0..270
SELECT a.entity_id, a.charge_code, count(DISTINCT a.waybill) AS waybills, sum(b.amount) AS to_credit
FROM invoice_line a
JOIN invoice_line b ON b.waybill = a.waybill AND b.charge_code = a.charge_code AND b.line_id > a.line_id
WHERE a.invoice_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 89
GROUP BY a.entity_id, a.charge_code
ORDER BY a.entity_id, a.charge_code;
