-- Has the load arrived?
-- order: total
-- class: short
-- weight: 5
SELECT count(*) AS events, count(claim_no) AS claims, min(event_time) AS earliest, max(event_time) AS latest, max(received_time) AS last_received
FROM parcel_event;
