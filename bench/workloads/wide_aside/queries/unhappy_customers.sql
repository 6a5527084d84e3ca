-- A week's poor ratings that ask for a call, with the account.
-- order: total
-- class: short
-- weight: 6
-- $day: 0..170
SELECT e.event_id, e.rating, e.customer_comment, e.handling_note, c.*
FROM parcel_event e
JOIN consignee c ON c.consignee_id = e.consignee_id
WHERE e.event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 6
  AND e.rating <= 2 AND e.handling_note LIKE '%please%call%'
ORDER BY c.churn_risk DESC, e.event_id
LIMIT 25;
