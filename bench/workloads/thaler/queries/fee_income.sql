-- Fees by the band that an amount falls in: a join with no equality.
-- order: total
-- class: medium
-- weight: 3
-- $month: 0..10
SELECT f.band, count(*) AS postings, sum(f.fee) AS fees, avg(f.fee / -p.amount) AS mean_share
FROM posting p JOIN fee_band f ON -p.amount >= f.low AND -p.amount < f.high
WHERE p.channel IN ('cash', 'transfer') AND extract(quarter FROM p.booked_at) = 1 + ${month} / 3
GROUP BY f.band
ORDER BY f.band;
