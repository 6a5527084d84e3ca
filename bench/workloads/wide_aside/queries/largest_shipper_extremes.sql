-- For each service of the largest shipper: its heaviest goods and its first page.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..40
SELECT service, count(*) AS events,
       (array_agg(goods_description ORDER BY weight_kg DESC, event_id))[1] AS heaviest_goods,
       (array_agg(page_url ORDER BY received_time, event_id))[1] AS first_page
FROM parcel_event
WHERE shipper_id = 1 AND event_date >= DATE '2025-01-01' + ${day}
GROUP BY service
ORDER BY service;
