-- The longer words that customers used most in a quarter.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..90
SELECT word, count(*) AS uses, count(DISTINCT shipper_id) AS shippers
FROM (SELECT unnest(string_to_array(lower(replace(replace(customer_comment, '!', ''), '.', '')), ' ')) AS word, shipper_id
      FROM parcel_event
      WHERE event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 89 AND customer_comment IS NOT NULL) w
WHERE length(word) > 5
GROUP BY word
ORDER BY uses DESC, word
LIMIT 50;
