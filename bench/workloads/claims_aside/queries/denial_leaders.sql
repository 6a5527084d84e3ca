-- Each specialty's five providers with the most charges denied, against the specialty's own rate.
-- order: total
-- class: medium
-- weight: 4
-- $day: 0..730
-- $least: 3..10
WITH by_provider AS (
    SELECT p.specialty, p.npi, p.name, count(DISTINCT c.claim_id) AS claims, sum(l.billed) AS billed,
           sum(CASE WHEN c.status = 'denied' THEN l.billed ELSE 0 END) AS denied,
           sum(CASE WHEN c.denial_reason LIKE '%approved%' THEN l.billed ELSE 0 END) AS unapproved,
           sum(CASE WHEN c.denial_reason LIKE 'Duplicate%' THEN l.billed ELSE 0 END) AS duplicate,
           sum(CASE WHEN lower(c.denial_reason) LIKE '%missing%' OR lower(c.denial_reason) LIKE '%time limit%' THEN l.billed ELSE 0 END) AS clerical
    FROM claim c JOIN claim_line l ON l.claim_id = c.claim_id JOIN provider p ON p.npi = c.billing_npi
    WHERE c.decided BETWEEN DATE '2023-01-01' + ${day} AND DATE '2023-01-01' + ${day} + 364
    GROUP BY p.specialty, p.npi, p.name
    HAVING count(DISTINCT c.claim_id) >= ${least}
)
SELECT *
FROM (SELECT b.*, denied::float8 / billed AS rate, (sum(denied) OVER (PARTITION BY specialty))::float8 / sum(billed) OVER (PARTITION BY specialty) AS specialty_rate,
             row_number() OVER (PARTITION BY specialty ORDER BY denied DESC, npi) AS place
      FROM by_provider b) r
WHERE place <= 5
ORDER BY specialty, place;
