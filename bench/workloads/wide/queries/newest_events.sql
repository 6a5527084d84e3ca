-- The first thing that anyone asks of a table.
-- order: total
-- class: short
-- weight: 8
-- $limit: 10..50
SELECT * FROM parcel_event ORDER BY event_time DESC, event_id LIMIT ${limit};
