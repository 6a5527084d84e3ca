-- A group for every URL of the year.
-- order: total
-- class: heavy
-- weight: 2
-- $ms: 5..50
SELECT url, count(*) AS views, max(load_ms) AS worst FROM page_view
WHERE load_ms >= ${ms}
GROUP BY url
ORDER BY views DESC, url
LIMIT 25;
