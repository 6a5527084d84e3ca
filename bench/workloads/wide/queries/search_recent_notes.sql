-- Three days' notes that mention a word, in any case.
-- order: total
-- class: short
-- weight: 7
-- $day: 0..175
-- $word: damaged | refused | leaking | missing | urgent | crushed
SELECT event_id, tracking_no, event_time, status, handling_note, photo_url
FROM parcel_event
WHERE event_date BETWEEN DATE '2025-01-01' + ${day} AND DATE '2025-01-01' + ${day} + 2
  AND handling_note ILIKE '%${word}%'
ORDER BY event_time DESC, event_id
LIMIT 50;
