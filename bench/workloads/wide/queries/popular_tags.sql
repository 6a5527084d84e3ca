-- A month's tags, split out of their list.
-- order: total
-- class: medium
-- weight: 3
-- $day: 0..150
SELECT lower(tag) AS tag, count(*) AS events, sum(weight_kg) AS weight_kg
FROM (SELECT unnest(string_to_array(tags, ',')) AS tag, weight_kg
      FROM parcel_event
      WHERE event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 29) t
GROUP BY 1
ORDER BY events DESC, 1
LIMIT 40;
