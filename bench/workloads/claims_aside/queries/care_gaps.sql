-- Each doctor's chronically ill patients who lack a test or their drug.
-- order: total
-- class: medium
-- weight: 3
-- $year: 2024..2025
-- $condition: diabetes | heart failure | asthma | depression
WITH patients AS (
    SELECT c.member_id
    FROM claim c
    WHERE c.served BETWEEN make_date(${year} - 1, 1, 1) AND make_date(${year}, 12, 31)
      AND (c.main_diagnosis IN (SELECT diagnosis_code FROM diagnosis WHERE chronic_group = '${condition}')
           OR c.second_diagnosis IN (SELECT diagnosis_code FROM diagnosis WHERE chronic_group = '${condition}'))
    GROUP BY c.member_id
    HAVING count(DISTINCT c.served) >= 2
), tested AS (
    SELECT DISTINCT c.member_id
    FROM claim c JOIN claim_line l ON l.claim_id = c.claim_id JOIN service s ON s.service_code = l.service_code
    WHERE s.description LIKE 'Blood panel, comprehensive%' AND l.served BETWEEN make_date(${year}, 1, 1) AND make_date(${year}, 12, 31)
), supplied AS (
    SELECT f.member_id, sum(f.days_supply) AS days
    FROM pharmacy_fill f JOIN drug d ON d.ndc = f.ndc
    WHERE extract(year FROM f.filled) = ${year}
      AND d.drug_class = CASE '${condition}' WHEN 'diabetes' THEN 'antidiabetic' WHEN 'asthma' THEN 'bronchodilator'
                                             WHEN 'depression' THEN 'antidepressant' ELSE 'antihypertensive' END
    GROUP BY f.member_id
)
SELECT coalesce(p.name, 'No doctor') AS doctor, count(*) AS patients, count(*) - count(t.member_id) AS untested,
       count(*) FILTER (WHERE coalesce(s.days, 0) < 292) AS short_of_drugs, count(m.email) AS reachable
FROM patients x
JOIN member m ON m.member_id = x.member_id
LEFT JOIN tested t ON t.member_id = x.member_id
LEFT JOIN supplied s ON s.member_id = x.member_id
LEFT JOIN provider p ON p.npi = m.primary_npi
GROUP BY 1
ORDER BY untested DESC, patients DESC, doctor
LIMIT 200;
