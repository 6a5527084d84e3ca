-- An account's postings with a running balance.
-- order: total
-- class: short
-- weight: 12
-- $branch: 2..1000
-- $no: 0..19
SELECT booked_at, channel, amount, sum(amount) OVER (ORDER BY booked_at, posting_id) AS balance
FROM posting
WHERE branch_id = ${branch} AND account_no = 100000 + 7 * ${no}
ORDER BY booked_at, posting_id;
