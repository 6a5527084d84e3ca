-- Paid claims whose notes suggest that someone else should pay.
-- order: total
-- class: medium
-- weight: 4
-- $phrase: car accident | hurt at work | never took place | surprise bill
-- $day: 0..730
SELECT c.claim_id, m.card_no, d.description, n.written_at, substring(n.body FROM strpos(lower(n.body), '${phrase}') FOR 80) AS excerpt,
       (SELECT sum(l.paid) FROM claim_line l WHERE l.claim_id = c.claim_id) AS paid
FROM case_note n
JOIN claim c ON c.claim_id = n.claim_id
JOIN member m ON m.member_id = c.member_id
JOIN diagnosis d ON d.diagnosis_code = c.main_diagnosis
WHERE n.body ILIKE '%${phrase}%' AND n.body NOT LIKE '%It was denied%' AND c.status = 'paid'
  AND (d.chapter = 'Injury' OR d.description ~ '^.*(fracture|strain|pain).*$' OR c.setting = 'emergency')
  AND n.written_at >= DATE '2023-01-01' + ${day} AND n.written_at < DATE '2023-01-01' + ${day} + 365
ORDER BY paid DESC, n.note_id
LIMIT 100;
