-- Someone rings up and gives an address, in whatever case.
-- order: total
-- class: short
-- weight: 8
-- $n: 1..100000000
SELECT tracking_no, event_time, status, destination_street, destination_city, delivery_instructions
FROM parcel_event
WHERE lower(contact_email) = 'contact' || (3 + ${n} % (${rows} / 50) * 5) || '@mailbox.example'
ORDER BY event_time DESC, event_id
LIMIT 30;
