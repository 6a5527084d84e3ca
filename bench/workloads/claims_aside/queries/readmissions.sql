-- The share of stays that another follows within thirty days, and of those followed up in time.
-- order: total
-- class: medium
-- weight: 4
-- $year: 2023..2025
-- $days: 7 | 14 | 21
WITH stays AS (
    SELECT c.member_id, c.billing_npi, c.discharged, d.chapter,
           lead(c.served) OVER (PARTITION BY c.member_id ORDER BY c.served, c.claim_id) AS next_admitted
    FROM claim c JOIN diagnosis d ON d.diagnosis_code = c.main_diagnosis
    WHERE c.setting = 'inpatient' AND c.status = 'paid'
), flagged AS (
    SELECT s.*, CASE WHEN next_admitted - discharged BETWEEN 1 AND 30 THEN 1 ELSE 0 END AS readmitted,
           CASE WHEN EXISTS (SELECT 1 FROM claim f
                             WHERE f.member_id = s.member_id AND f.setting IN ('office', 'telehealth')
                               AND f.served > s.discharged AND f.served <= s.discharged + ${days})
                THEN 1 ELSE 0 END AS followed_up
    FROM stays s
    WHERE extract(year FROM discharged) = ${year}
)
SELECT p.health_system, f.chapter, count(*) AS stays, sum(readmitted) AS readmitted, sum(followed_up) AS followed_up, avg(readmitted::float8) AS rate
FROM flagged f JOIN provider p ON p.npi = f.billing_npi
GROUP BY p.health_system, f.chapter
ORDER BY readmitted DESC, stays DESC, p.health_system, f.chapter
LIMIT 100;
