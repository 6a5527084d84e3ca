-- How well are the optional columns filled, and over what ranges?
-- order: total
-- class: short
-- weight: 6
SELECT count(photo_url) AS photos, count(customer_comment) AS comments, count(delivery_instructions) AS instructions,
       count(referrer_url) AS referrers, count(session_uuid) AS sessions, min(promised_date) AS first_promise, max(promised_date) AS last_promise,
       min(temperature_c) AS coldest, max(temperature_c) AS warmest, max(claim_amount) AS largest_claim, max(event_id) AS last_event
FROM parcel_event;
