-- What a household has paid itself in a year, for care and drugs, with running totals.
-- order: total
-- class: short
-- weight: 8
-- $household: 0..999999
-- $year: 2023..2025
WITH family AS (SELECT member_id, first_name FROM member WHERE household_id = ${household} % (${rows} / 180)),
spending AS (
    SELECT f.member_id, f.first_name, c.served AS spent_on, 'medical' AS kind, c.claim_id AS id, sum(l.member_share) AS amount
    FROM family f JOIN claim c ON c.member_id = f.member_id JOIN claim_line l ON l.claim_id = c.claim_id
    WHERE c.status = 'paid'
    GROUP BY f.member_id, f.first_name, c.served, c.claim_id
    UNION ALL
    SELECT f.member_id, f.first_name, r.filled, 'pharmacy', r.fill_id, r.copay
    FROM family f JOIN pharmacy_fill r ON r.member_id = f.member_id
)
SELECT spent_on, first_name, kind, amount,
       sum(amount) OVER (PARTITION BY member_id ORDER BY spent_on, id) AS member_to_date, sum(amount) OVER (ORDER BY spent_on, id) AS household_to_date
FROM spending
WHERE spent_on BETWEEN DATE '${year}-01-01' AND DATE '${year}-12-31'
ORDER BY spent_on, id;
