-- A member's claims of one year, as the service desk sees them.
-- order: total
-- class: short
-- weight: 12
-- $household: 0..999999
-- $year: 2023..2025
SELECT m.first_name, c.claim_id, c.served, p.name AS provider, d.description, c.status,
       sum(l.billed) AS billed, sum(l.member_share) AS owed, sum(l.paid) AS paid
FROM member m
JOIN claim c ON c.member_id = m.member_id
JOIN claim_line l ON l.claim_id = c.claim_id
JOIN provider p ON p.npi = c.billing_npi
LEFT JOIN diagnosis d ON d.diagnosis_code = c.main_diagnosis
WHERE m.card_no = 'HX' || (700000000 + ${household} % (${rows} / 180) * 11) || '-01' AND extract(year FROM c.served) = ${year}
GROUP BY 1, 2, 3, 4, 5, 6
ORDER BY c.served DESC, c.claim_id
LIMIT 50;
