-- Parcels of one segment that were described in the same words: grouping by long text.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..60
SELECT e.goods_description, count(*) AS events, count(DISTINCT e.tracking_no) AS parcels, max(e.label_url) AS a_label, max(length(e.payload)) AS longest_payload
FROM parcel_event e
JOIN consignee c ON c.consignee_id = e.consignee_id
WHERE e.event_date >= DATE '2025-01-01' + ${day} AND c.segment = 'household'
GROUP BY e.goods_description
ORDER BY parcels DESC, events DESC, a_label
LIMIT 20;
