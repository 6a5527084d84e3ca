-- The oldest undecided claims of one setting.
-- order: total
-- class: short
-- weight: 5
-- $setting: inpatient | outpatient | emergency | office
-- $least: 100..900
SELECT c.claim_id, DATE '2025-12-31' - CAST(c.received_at AS date) AS days_waiting, c.examiner, p.name, t.billed,
       EXISTS (SELECT 1 FROM case_note n WHERE n.claim_id = c.claim_id) AS has_note
FROM claim c
JOIN provider p ON p.npi = c.billing_npi
JOIN (SELECT claim_id, sum(billed) AS billed FROM claim_line GROUP BY claim_id) t ON t.claim_id = c.claim_id
WHERE c.status = 'pending' AND c.setting = '${setting}' AND t.billed >= ${least}
ORDER BY c.received_at, c.claim_id
LIMIT 40;
