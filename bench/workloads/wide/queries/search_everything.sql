-- Every mention of a word in any free text, by month.
-- order: total
-- class: heavy
-- weight: 2
-- $word: damaged | refused | leaking | missing | stolen | frozen
SELECT date_trunc('month', event_time) AS month, count(*) AS events, count(DISTINCT tracking_no) AS parcels, sum(claim_amount) AS claimed
FROM parcel_event
WHERE lower(handling_note) LIKE '%${word}%' OR goods_description ILIKE '%${word}%' OR customer_comment ILIKE '%${word}%'
GROUP BY 1
ORDER BY 1;
