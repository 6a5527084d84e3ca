-- The events that took longest to reach us, whole.
-- order: total
-- class: short
-- weight: 8
-- $limit: 10..40
SELECT * FROM parcel_event ORDER BY received_time - event_time DESC, event_id LIMIT ${limit};
