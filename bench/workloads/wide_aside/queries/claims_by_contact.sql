-- Accounts that a fortnight's claims could belong to, by telephone number or by address.
-- order: total
-- class: medium
-- weight: 3
-- $day: 0..165
SELECT c.country, count(*) AS claims, count(DISTINCT c.account_uuid) AS accounts, sum(e.claim_amount) AS claimed
FROM parcel_event e
JOIN consignee c ON c.phone = e.contact_phone OR c.email = e.contact_email
WHERE e.event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 13 AND e.claim_amount IS NOT NULL
GROUP BY c.country
ORDER BY c.country;
