-- Views during each campaign: a join on ranges alone.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..330
SELECT c.channel, count(*) AS views
FROM page_view v JOIN campaign c ON v.seen_at >= c.starts AND v.seen_at < c.ends
WHERE v.seen_at >= TIMESTAMP '2025-01-01' + ${day} * INTERVAL '1 day' AND v.seen_at < TIMESTAMP '2025-01-01' + (${day} + 30) * INTERVAL '1 day'
GROUP BY c.channel
ORDER BY c.channel;
