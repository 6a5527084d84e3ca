-- The lines of one claim, with the cover that applied.
-- order: total
-- class: short
-- weight: 14
-- $claim: 0..99999999
SELECT l.line_no, l.served, s.description, l.modifier, l.units, l.billed, l.billed - l.allowed AS discount, l.member_share, l.paid,
       coalesce(l.remark, c.denial_reason, '') AS remark, coalesce(b.name, 'No cover') AS plan_name, sum(l.paid) OVER () AS claim_paid
FROM claim c
JOIN claim_line l USING (claim_id)
JOIN service s USING (service_code)
LEFT JOIN coverage v ON v.member_id = c.member_id AND c.served BETWEEN v.starts AND coalesce(v.ends, DATE '9999-12-31')
LEFT JOIN benefit_plan b ON b.plan_id = v.plan_id
WHERE c.claim_id = 4100000000 + ${claim} % (${rows} / 4)
ORDER BY l.line_no;
