-- The last things that either of two scanners sent.
-- order: total
-- class: short
-- weight: 8
-- $first: 0..49999
-- $second: 0..49999
SELECT * FROM parcel_event WHERE scanner_serial IN ('SC-${first}', 'SC-${second}') ORDER BY received_time DESC, event_id LIMIT 20;
