-- The first page of each visit: a window over wide rows.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..240
SELECT split_part(url, '?', 1) AS page, count(*) AS visits
FROM (SELECT url, row_number() OVER (PARTITION BY visit_id ORDER BY seen_at, view_id) AS step
      FROM page_view WHERE seen_at >= TIMESTAMP '2025-01-01' + ${day} * INTERVAL '1 day' AND seen_at < TIMESTAMP '2025-01-01' + (${day} + 120) * INTERVAL '1 day') v
WHERE step = 1
GROUP BY 1
ORDER BY visits DESC, page
LIMIT 25;
