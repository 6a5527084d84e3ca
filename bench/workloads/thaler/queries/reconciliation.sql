-- Authorisations against postings, both ways.
-- order: total
-- class: heavy
-- weight: 2
-- $day: 0..330
SELECT CASE WHEN p.auth_id IS NULL THEN 'not posted' WHEN c.auth_id IS NULL THEN 'not authorised' WHEN p.amount <> -c.amount THEN 'differs' ELSE 'agrees' END AS finding,
       count(*) AS items, sum(coalesce(c.amount, 0) + coalesce(p.amount, 0)) AS gap
FROM (SELECT * FROM card_auth WHERE asked_at >= DATE '2025-01-01' + ${day}) c
FULL JOIN (SELECT * FROM posting WHERE channel = 'card' AND booked_at >= DATE '2025-01-01' + ${day}) p ON p.auth_id = c.auth_id
GROUP BY 1
ORDER BY 1;
