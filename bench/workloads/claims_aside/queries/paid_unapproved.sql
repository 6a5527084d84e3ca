-- Services that need approval and were paid without one.
-- order: total
-- class: medium
-- weight: 3
-- $day: 0..900
-- $least: 50..400
SELECT s.category, coalesce(p.health_system, 'Independent') AS health_system, count(*) AS lines, count(DISTINCT c.member_id) AS members,
       sum(l.paid) AS paid, sum(l.ceded) AS ceded, max(l.paid) AS largest
FROM claim_line l, claim c, service s, provider p
WHERE c.claim_id = l.claim_id AND s.service_code = l.service_code AND p.npi = c.billing_npi
  AND s.needs_approval AND c.setting <> 'emergency' AND l.paid > ${least}
  AND l.served >= DATE '2023-01-01' + ${day} AND l.served < DATE '2023-01-01' + ${day} + 182
  AND NOT EXISTS (SELECT 1 FROM approval a
                  WHERE a.member_id = c.member_id AND a.service_code = l.service_code AND a.outcome = 'granted'
                    AND l.served BETWEEN a.valid_from AND a.valid_to)
GROUP BY 1, 2
ORDER BY paid DESC, 1, 2;
