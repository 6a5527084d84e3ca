-- Large transfers that were sent on within three days: postings joined to themselves.
-- order: total
-- class: heavy
-- weight: 1
-- $branch: 2..1000
SELECT b.state, count(*) AS chains, sum(onward.amount) AS moved
FROM posting sent
JOIN posting onward ON onward.branch_id = sent.to_branch_id AND onward.account_no = sent.to_account_no
                   AND onward.booked_at > sent.booked_at AND onward.booked_at <= sent.booked_at + INTERVAL '3 days'
JOIN branch b ON b.branch_id = sent.branch_id
WHERE sent.amount < -1000 - ${branch} AND onward.channel IN ('transfer', 'cash') AND onward.amount < -500
GROUP BY b.state
ORDER BY b.state;
