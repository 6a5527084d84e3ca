-- What a person holds, alone or jointly.
-- order: total
-- class: short
-- weight: 10
-- $pick: 0..999999
SELECT a.product, b.month, sum(b.amount) AS amount
FROM party h
JOIN account a ON a.holder_id = h.party_id OR a.partner_id = h.party_id
JOIN balance b ON b.branch_id = a.branch_id AND b.account_no = a.account_no
WHERE h.party_id = 7000000000 + 13 * (CAST(${pick} AS bigint) * (${rows} / 100) / 1000000)
GROUP BY a.product, b.month
ORDER BY a.product, b.month;
