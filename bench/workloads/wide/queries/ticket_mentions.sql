-- Tickets that the notes mention most, beside a word of harm.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..60
SELECT regexp_replace(handling_note, '^.*Ticket TK-([0-9]+) .*$', '\1') AS ticket, count(*) AS mentions, min(tracking_no) AS a_parcel
FROM parcel_event
WHERE event_date >= DATE '2025-01-01' + ${day}
  AND handling_note ~ '^.*(damaged|crushed|leaking).*Ticket TK-[0-9]+ .*$'
GROUP BY 1
ORDER BY mentions DESC, ticket
LIMIT 30;
