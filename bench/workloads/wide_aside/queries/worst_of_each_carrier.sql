-- Each carrier's likeliest fraud in six weeks, whole.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..135
SELECT DISTINCT ON (carrier_code) *
FROM parcel_event
WHERE event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 41
ORDER BY carrier_code, fraud_score DESC, event_id;
