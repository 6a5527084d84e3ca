-- Providers who were paid twice for one service to one member within a few days.
-- order: total
-- class: heavy
-- weight: 2
-- $days: 0..7
-- $year: 2023..2024
WITH lines AS (
    SELECT c.claim_id, l.line_no, c.member_id, c.billing_npi, l.service_code, l.modifier, l.served, l.paid
    FROM claim c JOIN claim_line l ON l.claim_id = c.claim_id
    WHERE c.status = 'paid' AND l.paid > 0 AND l.served >= DATE '${year}-01-01'
), repeats AS (
    SELECT DISTINCT b.claim_id, b.line_no, b.member_id, b.billing_npi, b.paid
    FROM lines a
    JOIN lines b ON b.member_id = a.member_id AND b.service_code = a.service_code AND b.claim_id > a.claim_id
                AND abs(b.served - a.served) <= ${days} AND b.modifier IS NOT DISTINCT FROM a.modifier
)
SELECT p.npi, p.name, p.specialty, count(*) AS lines, count(DISTINCT r.member_id) AS members, sum(r.paid) AS overpaid,
       (SELECT sum(x.paid) FROM lines x WHERE x.billing_npi = p.npi) AS all_paid
FROM repeats r JOIN provider p ON p.npi = r.billing_npi
GROUP BY p.npi, p.name, p.specialty
ORDER BY overpaid DESC, p.npi
LIMIT 100;
