-- Everything known about one tracking number.
-- order: total
-- class: short
-- weight: 10
-- $n: 1..100000000
SELECT *
FROM parcel_event
WHERE tracking_no = 'KF' || (10000000000 + CAST(1 + ${n} % (${rows} / 6) AS bigint) * 950706376 % 2147483647)
ORDER BY event_time, event_id;
