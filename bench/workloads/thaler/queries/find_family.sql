-- A clerk looks for a name, and sees each match's latest balance.
-- order: total
-- class: short
-- weight: 8
-- $branch: 2..1000
SELECT h.party_id, a.branch_id, a.account_no,
       (SELECT b.amount FROM balance b WHERE b.branch_id = a.branch_id AND b.account_no = a.account_no ORDER BY b.month DESC LIMIT 1) AS latest
FROM party h JOIN account a ON a.holder_id = h.party_id
WHERE h.name ILIKE 'family1${branch},%'
ORDER BY 1, 2, 3;
