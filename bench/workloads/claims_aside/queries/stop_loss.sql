-- The day on which each member passed the employer's stop-loss limit, and what is owed to the employer.
-- order: total
-- class: heavy
-- weight: 1
-- $year: 2023..2025
-- $percent: 25..100
WITH running AS (
    SELECT e.employer_id, e.name, e.stop_loss * ${percent} * 0.01 AS threshold, m.member_id, l.served, d.chapter,
           sum(l.paid) OVER (PARTITION BY m.member_id ORDER BY l.served, l.claim_id, l.line_no) AS to_date
    FROM employer e
    JOIN member m ON m.employer_id = e.employer_id
    JOIN claim c ON c.member_id = m.member_id
    JOIN claim_line l ON l.claim_id = c.claim_id
    JOIN diagnosis d ON d.diagnosis_code = c.main_diagnosis
    WHERE e.stop_loss IS NOT NULL AND c.status = 'paid' AND extract(year FROM l.served) = ${year}
), passed AS (
    SELECT employer_id, name, member_id, min(served) AS passed_on, max(to_date - threshold) AS excess,
           string_agg(DISTINCT chapter, ', ' ORDER BY chapter) AS chapters
    FROM running
    WHERE to_date > threshold
    GROUP BY employer_id, name, member_id
)
SELECT name, member_id, passed_on, excess, chapters, sum(excess) OVER (PARTITION BY employer_id) AS owed_to_employer,
       rank() OVER (PARTITION BY employer_id ORDER BY excess DESC) AS place
FROM passed
ORDER BY excess DESC, member_id
LIMIT 300;
