-- A BI tool's view of half a year's cost, by market, industry and kind of care.
-- order: total
-- class: medium
-- weight: 5
-- $day: 0..900
-- $state: TX | FL | OH | GA | NC
-- $network: true | false
SELECT benefit_plan.market AS "plan.market", COALESCE(employer.industry, '(none)') AS "employer.industry", service.category AS "service.category",
       CASE WHEN claim.served - member.born < 6575 THEN '0-17' WHEN claim.served - member.born < 16436 THEN '18-44'
            WHEN claim.served - member.born < 23741 THEN '45-64' ELSE '65+' END AS "member.age_band",
       COUNT(DISTINCT claim.member_id) AS "claim.patients", COUNT(DISTINCT claim.claim_id) AS "claim.count",
       COALESCE(SUM(claim_line.paid), 0) AS "line.paid",
       COALESCE(SUM(CASE WHEN diagnosis.chronic_group IS NOT NULL THEN claim_line.paid END), 0) AS "line.chronic_paid",
       CAST(SUM(claim_line.allowed) AS double precision) / NULLIF(SUM(claim_line.billed), 0) AS "line.allowed_ratio"
FROM claim_line
LEFT JOIN claim ON claim_line.claim_id = claim.claim_id
LEFT JOIN member ON claim.member_id = member.member_id
LEFT JOIN employer ON member.employer_id = employer.employer_id
LEFT JOIN coverage ON coverage.member_id = claim.member_id AND claim.served >= coverage.starts AND (coverage.ends IS NULL OR claim.served <= coverage.ends)
LEFT JOIN benefit_plan ON coverage.plan_id = benefit_plan.plan_id
LEFT JOIN provider ON claim.billing_npi = provider.npi
LEFT JOIN service ON claim_line.service_code = service.service_code
LEFT JOIN diagnosis ON claim.main_diagnosis = diagnosis.diagnosis_code
WHERE claim_line.served >= DATE '2023-01-01' + ${day} AND claim_line.served < DATE '2023-01-01' + ${day} + 182
  AND member.state = '${state}' AND (provider.in_network OR NOT ${network}) AND claim.status NOT IN ('reversed', 'pending')
GROUP BY 1, 2, 3, 4
ORDER BY 7 DESC, 1, 2, 3, 4
LIMIT 500;
